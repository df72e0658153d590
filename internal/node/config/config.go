// Package config reads and writes cluster.toml, the file that all nodes of a cluster share.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/metadata"
)

// Config is the contents of cluster.toml.
type Config struct {
	TLS    *TLS   `toml:"tls,omitempty"`
	Tuning Tuning `toml:"tuning"`
	Nodes  []Node `toml:"node"`
}

// Node is one member. An address without a host, such as ":7400", is on loopback.
type Node struct {
	Name    string `toml:"name" json:"name"`
	Group   string `toml:"group,omitempty" json:"group,omitempty"`
	Witness bool   `toml:"witness,omitempty" json:"witness,omitempty"`
	// ReadReplica is the role in which the node is first added. `quorate node promote` and `demote` change the role.
	ReadReplica bool `toml:"read_replica,omitempty" json:"read_replica,omitempty"`
	// PeerAddress is required. ClientAddress is required on a data node.
	PeerAddress   string `toml:"peer_address" json:"peer_address"`
	ClientAddress string `toml:"client_address,omitempty" json:"client_address,omitempty"`
	HTTPAddress   string `toml:"http_address,omitempty" json:"http_address,omitempty"`
	// DialAddress is where other nodes reach PeerAddress, if a proxy or NAT lies in between.
	DialAddress string `toml:"dial_address,omitempty" json:"dial_address,omitempty"`
}

// TLS names PEM files. In Certificate and Key, "{node}" stands for a node's name.
type TLS struct {
	CA          string `toml:"ca"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
}

// GetPaths returns the files of the node called name.
func (t *TLS) GetPaths(name string) (authority, certificate, key string) {
	return t.CA, strings.ReplaceAll(t.Certificate, "{node}", name), strings.ReplaceAll(t.Key, "{node}", name)
}

// Load reads and validates the file at path. Paths in it are relative to its directory.
func Load(path string) (*Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if tls := config.TLS; tls != nil {
		for _, file := range []*string{&tls.CA, &tls.Certificate, &tls.Key} {
			if !filepath.IsAbs(*file) {
				*file = filepath.Join(filepath.Dir(path), *file)
			}
		}
	}
	return config, nil
}

// Parse decodes and validates a configuration.
func Parse(data []byte) (*Config, error) {
	text, err := textfile.Decode(data)
	if err != nil {
		return nil, err
	}
	config := &Config{Tuning: NewDefaultTuning()}
	if err := decodeFile(removeGeneratedZeros(text), config); err != nil {
		return nil, err
	}
	return config, config.Validate()
}

// Encode returns the configuration as TOML.
func (c *Config) Encode() ([]byte, error) { return toml.Marshal(c) }

// Validate checks the configuration, and completes addresses that have no host.
func (c *Config) Validate() error {
	if len(c.Nodes) == 0 {
		return errors.New("no [[node]] is defined")
	}
	if c.TLS != nil && (c.TLS.CA == "" || c.TLS.Certificate == "" || c.TLS.Key == "") {
		return errors.New("[tls] needs ca, certificate and key")
	}
	owners := map[string]string{}
	for i := range c.Nodes {
		if c.Nodes[i].Witness && c.Nodes[i].ReadReplica {
			return fmt.Errorf("node %.80q: %w", c.Nodes[i].Name, metadata.ErrTwoRoles)
		}
		if err := c.Nodes[i].validateAddresses(owners); err != nil {
			return fmt.Errorf("node %.80q: %w", c.Nodes[i].Name, err)
		}
	}
	if _, err := metadata.NewState("validation", c.GetMembers(), nil, nil); err != nil {
		return err
	}
	return cmp.Or(c.Tuning.validateRanges(), c.ValidatePreferredGroup())
}

// ValidatePreferredGroup is the part of Validate that Tuning.ApplySettings cannot repeat.
func (c *Config) ValidatePreferredGroup() error {
	name := c.Tuning.PreferredGroup
	if name != "" && !slices.ContainsFunc(c.Nodes, func(node Node) bool { return !node.Witness && node.Group == name }) {
		return fmt.Errorf("preferred_group is %.80q, but no data node has that group", name)
	}
	return nil
}

// validateAddresses adds the node's addresses to owners, which maps an address to its first use.
func (n *Node) validateAddresses(owners map[string]string) error {
	for _, field := range []struct {
		key        string
		address    *string
		isRequired bool
	}{
		{"peer_address", &n.PeerAddress, true}, {"client_address", &n.ClientAddress, !n.Witness},
		{"http_address", &n.HTTPAddress, false}, {"dial_address", &n.DialAddress, false},
	} {
		if *field.address == "" && !field.isRequired {
			continue
		}
		address, err := normalizeAddress(*field.address)
		if err != nil {
			return fmt.Errorf("%s is %.80q, %w", field.key, *field.address, err)
		}
		*field.address = address
		hostName, _, _ := net.SplitHostPort(address)
		if net.ParseIP(hostName).IsUnspecified() {
			if field.address == &n.PeerAddress || field.address == &n.DialAddress {
				return fmt.Errorf("%s %s is a wildcard, expected an address that other nodes can dial", field.key, *field.address)
			}
		} else if owner, isUsed := owners[*field.address]; isUsed {
			return fmt.Errorf("%s %s is already the %s", field.key, *field.address, owner)
		}
		owners[*field.address] = fmt.Sprintf("%s of node %.80q", field.key, n.Name)
	}
	return nil
}

// GetMembers returns the nodes as members without IDs.
func (c *Config) GetMembers() []metadata.Member {
	members := make([]metadata.Member, len(c.Nodes))
	for i, n := range c.Nodes {
		members[i] = metadata.Member{
			Name: n.Name, Group: n.Group, Role: metadata.NewRole(n.Witness, n.ReadReplica),
			PeerAddress: n.PeerAddress, ClientAddress: n.ClientAddress, HTTPAddress: n.HTTPAddress,
		}
	}
	return members
}

// GetDialAddresses returns each DialAddress that is set, by node name.
func (c *Config) GetDialAddresses() map[string]string {
	addresses := map[string]string{}
	for _, n := range c.Nodes {
		if n.DialAddress != "" {
			addresses[n.Name] = n.DialAddress
		}
	}
	return addresses
}
