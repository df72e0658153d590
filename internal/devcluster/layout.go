package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/config"
)

// Offsets from the base port. A node adds its index.
const (
	clientPortOffset  = 0
	httpPortOffset    = 100
	peerPortOffset    = 200
	proxyPortOffset   = 300
	controlPortOffset = 400
	portRangeSize     = 500
)

const (
	defaultGroups = "a=3,b=3,c=3"
	manifestName  = "cluster.json"
	configName    = "cluster.toml"
	controlName   = "control.json"
)

// defaultSettings fit ten nodes on one machine.
var defaultSettings = []string{"block_cache=256MiB", "log_retention=1GiB"}

// Manifest is the contents of cluster.json.
type Manifest struct {
	Nodes []Node `json:"nodes"`
}

// Node describes one node of a running development cluster.
type Node struct {
	Name  string `json:"name"`
	Group string `json:"group"`
	// Role is "data" or "witness".
	Role string `json:"role"`
	// PID is 0 while the node is down.
	PID           int    `json:"pid"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
}

// GetDataNodes returns the nodes other than the witness.
func (m Manifest) GetDataNodes() []Node {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.Role != "data" })
}

// ReadManifest describes the cluster that is running in directory.
func ReadManifest(directory string) (manifest Manifest, err error) {
	err = readRuntimeFile(directory, manifestName, &manifest)
	return manifest, err
}

func readRuntimeFile(directory, name string, value any) error {
	data, err := os.ReadFile(filepath.Join(directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no `quorate dev` is running in %s", directory)
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeRuntimeFile(directory, name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(directory, name), append(data, '\n'))
}

// replaceFile never lets a reader see a partial file.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func listenOn(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another --base-port", err)
	}
	return listener, nil
}

// reservePorts fails if another program listens on a node's address, so that nothing is sent to it. It returns
// the listeners of the dial addresses, in the order of nodes. They stay open, because a concurrent fork can
// keep a closed one bound for a moment.
func reservePorts(ctx context.Context, nodes []config.Node) (proxyListeners []net.Listener, err error) {
	for _, n := range nodes {
		for _, address := range []string{n.ClientAddress, n.HTTPAddress, n.PeerAddress, cmp.Or(n.DialAddress, n.PeerAddress)} {
			listener, err := listenOn(ctx, address)
			switch {
			case err != nil:
				for _, opened := range proxyListeners {
					_ = opened.Close()
				}
				return nil, err
			case address == n.DialAddress:
				proxyListeners = append(proxyListeners, listener)
			default:
				_ = listener.Close()
			}
		}
	}
	return proxyListeners, nil
}

// parseGroups returns the data nodes of a text such as "a=3,b=3".
func parseGroups(text string) (nodes []config.Node, err error) {
	for item := range strings.SplitSeq(text, ",") {
		group, countText, _ := strings.Cut(strings.TrimSpace(item), "=")
		count, err := strconv.Atoi(countText)
		if err != nil || group == "" || count < 1 || count > api.MaxMembers {
			return nil, fmt.Errorf("invalid group %.80q: expected NAME=COUNT with a count from 1 to %d, as in %s", item, api.MaxMembers, defaultGroups)
		}
		for number := range count {
			nodes = append(nodes, config.Node{Name: group + strconv.Itoa(number+1), Group: group})
		}
	}
	return nodes, nil
}

// buildConfig returns the configuration for basePort. An existing directory keeps its nodes.
func (o *Options) buildConfig(basePort int) (*config.Config, error) {
	if basePort < 1 || basePort+portRangeSize > 1<<16 {
		return nil, fmt.Errorf("the base port is %d, expected 1 to %d", basePort, 1<<16-portRangeSize)
	}
	nodes, err := parseGroups(cmp.Or(o.Groups, defaultGroups))
	if err != nil {
		return nil, err
	}
	if !o.NoWitness {
		nodes = append(nodes, config.Node{Name: "w1", Witness: true})
	}
	existing, err := config.Load(filepath.Join(o.Directory, configName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case o.Groups != "" && !slices.EqualFunc(nodes, existing.Nodes, func(a, b config.Node) bool { return a.Name == b.Name }):
		return nil, fmt.Errorf("%s holds a cluster with other groups than %s; omit --groups or choose another --dir", o.Directory, o.Groups)
	default:
		nodes = existing.Nodes
	}
	for i := range nodes {
		n, port := &nodes[i], basePort+i
		n.ClientAddress, n.HTTPAddress, n.PeerAddress = formatAddress(port+clientPortOffset), formatAddress(port+httpPortOffset), formatAddress(port+peerPortOffset)
		if n.DialAddress = ""; !o.NoProxy {
			n.DialAddress = formatAddress(port + proxyPortOffset)
		}
	}
	result := &config.Config{Nodes: nodes, Tuning: config.NewDefaultTuning()}
	return result, cmp.Or(result.Tuning.ApplySettings(slices.Concat(defaultSettings, o.Settings)), result.Validate())
}

const configHeader = "# Generated by `quorate dev` at each start. Change [tuning] with its --set flag.\n\n"

// saveConfig refuses to replace a file that it did not write.
func saveConfig(path string, cluster *config.Config) error {
	if existing, err := os.ReadFile(path); err == nil && !strings.HasPrefix(string(existing), configHeader) {
		return fmt.Errorf("%s was not generated by `quorate dev`; choose another --dir", path)
	}
	data, err := cluster.Encode()
	if err != nil {
		return err
	}
	return replaceFile(path, append([]byte(configHeader), data...))
}
