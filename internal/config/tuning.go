package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/entry"
	"github.com/tervola/quorate/internal/monitor"
)

// Tuning is the [tuning] table. docs/configuration.md describes each key.
type Tuning struct {
	BlockCache      ByteSize       `toml:"block_cache"`
	RowCache        ByteSize       `toml:"row_cache"`
	WriteBuffer     ByteSize       `toml:"write_buffer"`
	GCHeadroom      ByteSize       `toml:"gc_headroom"`
	LogRetention    ByteSize       `toml:"log_retention"`
	BufferedLog     bool           `toml:"buffered_log"`
	DiskReserve     ByteSize       `toml:"disk_reserve"`
	MaxUnreplicated ByteSize       `toml:"max_unreplicated_bytes"`
	RebuildRate     ByteSize       `toml:"rebuild_rate"`
	BatchInterval   Duration       `toml:"batch_interval"`
	Compression     string         `toml:"compression"`
	Relay           bool           `toml:"relay"`
	MonitorPolicy   monitor.Policy `toml:"monitor_policy"`
	Lease           Duration       `toml:"lease"`
}

// compressionNames is indexed by entry.Compression.
var compressionNames = []string{"none", "s2", "zstd"}

// NewDefaultTuning returns the production settings. A size of 0 leaves the choice to its component.
func NewDefaultTuning() Tuning {
	options := engine.DefaultOptions()
	return Tuning{
		GCHeadroom: 256 << 20, LogRetention: ByteSize(options.Replication.RetainBytes), MaxUnreplicated: ByteSize(options.MaxUnreplicatedBytes),
		BatchInterval: Duration{options.BatchInterval}, Compression: compressionNames[options.Compression], Relay: options.Replication.Relay,
		Lease: Duration{control.Options{}.WithDefaults().Lease},
	}
}

// ApplySettings applies overrides of the form KEY=VALUE.
func (t *Tuning) ApplySettings(settings []string) error {
	for _, setting := range settings {
		key, value, found := strings.Cut(setting, "=")
		if !found {
			return fmt.Errorf("invalid setting %.80q: expected KEY=VALUE, such as block_cache=1GiB", setting)
		}
		if value != "true" && value != "false" {
			value = strconv.Quote(value)
		}
		if _, err := decodeStrictly(fmt.Appendf(nil, "%q = %s", key, value), t); err != nil {
			return fmt.Errorf("invalid setting %.80q: %w", setting, err)
		}
	}
	return t.validateRanges()
}

func (t *Tuning) validateRanges() error {
	if t.Compression = strings.ToLower(t.Compression); !slices.Contains(compressionNames, t.Compression) {
		return fmt.Errorf("compression is %.32q, expected one of %s", t.Compression, strings.Join(compressionNames, ", "))
	}
	if t.MonitorPolicy > monitor.PolicyThreshold {
		return errors.New("monitor_policy is a number, expected the name of a policy")
	}
	const unlimited = 1 << 50
	return cmp.Or(
		checkRange("block_cache", cmp.Or(t.BlockCache, 1<<20), 1<<20, unlimited),
		checkRange("row_cache", cmp.Or(t.RowCache, 32<<20), 32<<20, 1<<40),
		checkRange("write_buffer", cmp.Or(t.WriteBuffer, 1<<20), 1<<20, 1<<30),
		checkRange("gc_headroom", t.GCHeadroom, 0, 8<<30),
		checkRange("log_retention", t.LogRetention, 0, unlimited),
		checkRange("disk_reserve", t.DiskReserve, 0, unlimited),
		checkRange("max_unreplicated_bytes", t.MaxUnreplicated, 1<<20, unlimited),
		checkRange("rebuild_rate", cmp.Or(t.RebuildRate, 1<<20), 1<<20, 1<<40),
		checkRange("batch_interval", t.BatchInterval.Duration, 0, 100*time.Millisecond),
		checkRange("lease", t.Lease.Duration, 200*time.Millisecond, time.Minute),
	)
}

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}

// GetEngineOptions returns the engine's defaults with these settings applied.
func (t *Tuning) GetEngineOptions() engine.Options {
	options := engine.DefaultOptions()
	options.Replication.RetainBytes, options.Replication.Relay = int64(t.LogRetention), t.Relay
	options.Monitor.Policy, options.Rebuild.BytesPerSecond = t.MonitorPolicy, int64(t.RebuildRate)
	options.BatchInterval, options.MaxUnreplicatedBytes = t.BatchInterval.Duration, int(t.MaxUnreplicated)
	options.Compression = entry.Compression(slices.Index(compressionNames, t.Compression))
	return options
}

// ByteSize is a number of bytes, written like "512MiB" or "10MB".
type ByteSize int64

func (s ByteSize) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%1024 == 0 && len(units) > 1 {
		s, units = s/1024, units[1:]
	}
	return strconv.FormatInt(int64(s), 10) + units[0]
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("invalid size %.32q: expected a number with a unit, such as 512MiB or 10MB", text)
	}
	*s = ByteSize(size)
	return nil
}

// Duration is written like "500us". It is a struct so that a number without a unit is rejected.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(strings.ToLower(string(text)))
	return err
}
