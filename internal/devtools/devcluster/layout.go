package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/config"
)

const (
	defaultGroups = "a=3,b=3,c=3"
	manifestName  = "cluster.json"
	configName    = "cluster.toml"
	controlName   = "control.json"
)

// These defaults fit ten nodes on one machine.
const (
	defaultLogRetention, defaultMaxLogRetention config.ByteSize = 1 << 30, 16 << 30
	maxDefaultBlockCacheBytes                                   = 256 << 20
)

// Manifest is the contents of cluster.json.
type Manifest struct {
	Nodes   []Node   `json:"nodes"`
	Routers []Router `json:"routers,omitempty"`
}

// Node describes one node of a running development cluster.
type Node struct {
	Name  string `json:"name"`
	Group string `json:"group"`
	// Role is "data", "read_replica" or "witness", as the node was founded.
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
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n Node) bool { return n.Role == "witness" })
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

// appendGroups appends the data nodes of a text such as "a=3,b=3".
func appendGroups(nodes []config.Node, text string, areReadReplicas bool) ([]config.Node, error) {
	for item := range strings.SplitSeq(text, ",") {
		group, countText, _ := strings.Cut(strings.TrimSpace(item), "=")
		count, err := strconv.Atoi(countText)
		if err != nil || group == "" || count < 1 || count > api.MaxMembers {
			return nil, fmt.Errorf("invalid group %.80q: expected NAME=COUNT with a count from 1 to %d, as in %s", item,
				api.MaxMembers, defaultGroups)
		}
		earlier := slices.DeleteFunc(slices.Clone(nodes), func(n config.Node) bool { return n.Group != group })
		if slices.ContainsFunc(earlier, func(n config.Node) bool { return n.ReadReplica == areReadReplicas }) {
			return nil, fmt.Errorf("group %.80q is repeated in %.80q; give it once", group, text)
		}
		for number := range count {
			name := group + strconv.Itoa(len(earlier)+number+1)
			nodes = append(nodes, config.Node{Name: name, Group: group, ReadReplica: areReadReplicas})
		}
	}
	return nodes, nil
}

// listNodes returns the nodes, whose addresses are yet to be assigned. An existing directory keeps its nodes.
func (o *Options) listNodes() ([]config.Node, error) {
	nodes, err := appendGroups(nil, cmp.Or(o.Groups, defaultGroups), false)
	if err == nil && o.ReadReplicas != "" {
		nodes, err = appendGroups(nodes, o.ReadReplicas, true)
	}
	if err != nil {
		return nil, err
	}
	if !o.NoWitness {
		nodes = append(nodes, config.Node{Name: "w1", Witness: true})
	}
	existing, err := config.Load(filepath.Join(o.Directory, configName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Initialize checks this too, but only after the directory has recorded the nodes.
		return nodes, metadata.CheckLetterCase(nil, (&config.Config{Nodes: nodes}).GetMembers())
	case err != nil:
		return nil, err
	case o.ReadReplicas != "" && !slices.Equal(listNames(nodes, true), listNames(existing.Nodes, true)):
		return nil, fmt.Errorf("%s holds a cluster with other read replicas than %s; omit --read-replicas or choose "+
			"another --dir", o.Directory, o.ReadReplicas)
	case o.Groups != "" && !slices.Equal(listNames(nodes, false), listNames(existing.Nodes, false)):
		return nil, fmt.Errorf("%s holds a cluster with other groups than %s; omit --groups or choose another --dir",
			o.Directory, o.Groups)
	case o.NoWitness && slices.ContainsFunc(existing.Nodes, func(n config.Node) bool { return n.Witness }):
		return nil, fmt.Errorf("%s holds a cluster with a witness; omit --no-witness or choose another --dir",
			o.Directory)
	default:
		nodes = existing.Nodes
	}
	return nodes, nil
}

// listNames returns the names of the read replicas among nodes, or those of the others.
func listNames(nodes []config.Node, areReadReplicas bool) (names []string) {
	for _, node := range nodes {
		if node.ReadReplica == areReadReplicas {
			names = append(names, node.Name)
		}
	}
	return names
}

func (o *Options) buildConfig(nodes []config.Node) (*config.Config, error) {
	result := &config.Config{Nodes: nodes, Tuning: config.NewDefaultTuning()}
	tuning := &result.Tuning
	err := tuning.ApplySettings(o.Settings)
	// A cache above its share of the memory budget would take the space of the indexes.
	if tuning.BlockCache == 0 && tuning.GetMemoryBudget().BlockCacheBytes > maxDefaultBlockCacheBytes {
		tuning.BlockCache = maxDefaultBlockCacheBytes
	}
	if tuning.LogRetention == nil {
		tuning.MaxLogRetention = cmp.Or(tuning.MaxLogRetention, new(defaultMaxLogRetention))
		tuning.LogRetention = new(min(defaultLogRetention, *tuning.MaxLogRetention))
	}
	return result, cmp.Or(err, result.Validate())
}

// saveConfig refuses to replace a file that it did not write.
func saveConfig(path string, cluster *config.Config) error {
	if existing, err := os.ReadFile(path); err == nil && !strings.HasPrefix(string(existing), config.GeneratedHeader) {
		return fmt.Errorf("%s was not generated by `quorate dev`; choose another --dir", path)
	}
	data, err := cluster.Encode()
	if err != nil {
		return err
	}
	return replaceFile(path, append([]byte(config.GeneratedHeader), data...))
}
