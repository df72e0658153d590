package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/units"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/node/memory"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// Tuning is the [tuning] table. docs/reference/configuration.md describes each key.
type Tuning struct {
	Memory             OptionalSize       `toml:"memory,omitempty"`
	BlockCache         OptionalSize       `toml:"block_cache,omitempty"`
	RowCache           OptionalSize       `toml:"row_cache,omitempty"`
	WriteBuffer        OptionalSize       `toml:"write_buffer,omitempty"`
	GCHeadroom         ByteSize           `toml:"gc_headroom"`
	LogRetention       *ByteSize          `toml:"log_retention,omitempty"`
	MaxLogRetention    *ByteSize          `toml:"max_log_retention,omitempty"`
	Archive            string             `toml:"archive,omitempty"`
	ArchiveIdentity    string             `toml:"archive_identity,omitempty"`
	RequestIDRetention Duration           `toml:"request_id_retention"`
	RequestIDMemory    *ByteSize          `toml:"request_id_memory,omitempty"`
	AccessTimeout      Duration           `toml:"access_timeout,omitempty"`
	BufferedLog        bool               `toml:"buffered_log"`
	DiskReserve        OptionalSize       `toml:"disk_reserve,omitempty"`
	MaxUnreplicated    ByteSize           `toml:"max_unreplicated_bytes"`
	RebuildRate        OptionalSize       `toml:"rebuild_rate,omitempty"`
	ScrubRate          OptionalSize       `toml:"scrub_rate,omitempty"`
	BatchInterval      Duration           `toml:"batch_interval"`
	Compression        string             `toml:"compression"`
	FanOut             replication.FanOut `toml:"fan_out"`
	Relay              bool               `toml:"relay"`
	MonitorPolicy      monitor.Policy     `toml:"monitor_policy"`
	Lease              Duration           `toml:"lease"`
	MinLease           Duration           `toml:"min_lease,omitempty"`
	AutoHandover       bool               `toml:"auto_handover"`
	PreferredGroup     string             `toml:"preferred_group,omitempty"`
	TrustClocks        bool               `toml:"trust_clocks"`
	ParallelReads      bool               `toml:"parallel_reads"`
}

// compressionNames is indexed by logentry.Compression.
var compressionNames = []string{"none", "s2", "zstd"}

// NewDefaultTuning returns the production settings.
func NewDefaultTuning() Tuning {
	options := engine.DefaultOptions()
	return Tuning{
		GCHeadroom: 256 << 20, MaxUnreplicated: ByteSize(options.MaxUnreplicatedBytes),
		BatchInterval: Duration{options.BatchInterval}, Compression: compressionNames[options.Compression],
		Lease: Duration{control.Options{}.WithDefaults().Lease}, RequestIDRetention: Duration{api.RequestIDRetention},
		AutoHandover: true,
	}
}

// ApplySettings applies overrides of the form KEY=VALUE.
func (t *Tuning) ApplySettings(settings []string) error {
	for _, setting := range settings {
		key, value, found := strings.Cut(setting, "=")
		if !found {
			return fmt.Errorf("invalid setting %.80q: expected KEY=VALUE, such as block_cache=1GiB", setting)
		}
		if err := t.setText(strings.TrimSpace(key), strings.TrimSpace(value)); err != nil {
			return fmt.Errorf("invalid setting %.80q: %w", setting, err)
		}
	}
	return t.validateRanges()
}

func (t *Tuning) validateRanges() error {
	t.Compression = strings.ToLower(t.Compression)
	if !slices.Contains(compressionNames, t.Compression) {
		return fmt.Errorf("compression is %.32q, expected one of %s", t.Compression, strings.Join(compressionNames, ", "))
	}
	if _, err := t.parseArchive(); err != nil {
		return err
	}
	const unlimited = 1 << 50
	logRetention, maxLogRetention := t.getLogRetention()
	return cmp.Or(
		checkRange("memory", cmp.Or(t.Memory, memory.MinBytes), memory.MinBytes, unlimited),
		checkRange("block_cache", cmp.Or(t.BlockCache, 1<<20), 1<<20, 1<<40),
		checkRange("row_cache", cmp.Or(t.RowCache, 1<<20), 1<<20, 1<<40),
		checkRange("write_buffer", cmp.Or(t.WriteBuffer, 1<<20), 1<<20, 1<<30),
		checkRange("gc_headroom", t.GCHeadroom, 0, 8<<30),
		checkRange("log_retention", logRetention, 0, unlimited),
		checkRange("max_log_retention", maxLogRetention, logRetention, unlimited),
		checkRange("request_id_retention", t.RequestIDRetention.Duration, time.Second, 6*time.Hour),
		checkRange("request_id_memory", *cmp.Or(t.RequestIDMemory, new(ByteSize)), 0, 64<<30),
		checkRange("access_timeout", cmp.Or(t.AccessTimeout.Duration, time.Second), time.Second, 365*24*time.Hour),
		checkRange("disk_reserve", t.DiskReserve, 0, unlimited),
		checkRange("max_unreplicated_bytes", t.MaxUnreplicated, 1<<20, unlimited),
		checkRange("rebuild_rate", cmp.Or(t.RebuildRate, 1<<20), 1<<20, 1<<40),
		checkRange("scrub_rate", cmp.Or(t.ScrubRate, 1<<20), 1<<20, 1<<40),
		checkRange("batch_interval", t.BatchInterval.Duration, 0, 100*time.Millisecond),
		checkRange("lease", t.Lease.Duration, 200*time.Millisecond, time.Minute),
		checkRange("min_lease", cmp.Or(t.MinLease, t.Lease).Duration, 150*time.Millisecond, t.Lease.Duration),
	)
}

// getLogRetention returns log_retention and max_log_retention. A log_retention that is set alone is both, because an
// operator may have chosen it to bound the disk space, or the life of deleted rows.
func (t *Tuning) getLogRetention() (minimum, maximum ByteSize) {
	defaults := engine.DefaultOptions().Replication
	maximum = *cmp.Or(t.MaxLogRetention, t.LogRetention, new(ByteSize(defaults.MaxRetainBytes)))
	return *cmp.Or(t.LogRetention, new(min(ByteSize(defaults.RetainBytes), maximum))), maximum
}

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}

// OpenArchive returns nil if no archive is set. It reads the identity file, but does not access the location.
func (t *Tuning) OpenArchive() (*archive.Archive, error) {
	opened, err := t.parseArchive()
	if opened == nil || t.ArchiveIdentity == "" {
		return opened, err
	}
	if opened.Identities, err = encryption.ReadIdentities(t.ArchiveIdentity); err != nil {
		return nil, fmt.Errorf("archive_identity: %w", err)
	}
	return opened, nil
}

// parseArchive reads no file, because routers and commands load the configuration on machines without the identity.
func (t *Tuning) parseArchive() (*archive.Archive, error) {
	if t.ArchiveIdentity != "" && (t.Archive == "" || !filepath.IsAbs(t.ArchiveIdentity)) {
		// The message omits the value, which may be the private key by mistake.
		return nil, errors.New("archive_identity must be the absolute path of a file, and needs the setting archive")
	}
	if t.Archive == "" {
		return nil, nil
	}
	opened, err := archive.Open(t.Archive)
	if err != nil {
		return nil, fmt.Errorf("archive: %w", err)
	}
	if !strings.HasPrefix(t.Archive, "s3://") && !filepath.IsAbs(t.Archive) {
		return nil, fmt.Errorf("archive is %.200q, expected an absolute path or s3://BUCKET/PREFIX", t.Archive)
	}
	return opened, nil
}

// GetControlOptions returns the settings of the control plane.
func (t *Tuning) GetControlOptions() control.Options {
	return control.Options{
		Lease: t.Lease.Duration, MinLease: t.MinLease.Duration,
		HandsOverWhenSlow: t.AutoHandover, PreferredGroup: t.PreferredGroup, TrustClocks: t.TrustClocks,
	}
}

// GetMemoryBudget divides the node's memory.
func (t *Tuning) GetMemoryBudget() memory.Budget {
	budget := memory.NewBudget(cmp.Or(int64(t.Memory), memory.DetectTotalBytes()))
	budget.BlockCacheBytes = cmp.Or(int64(t.BlockCache), budget.BlockCacheBytes)
	budget.RowCacheBytes = cmp.Or(int64(t.RowCache), budget.RowCacheBytes)
	budget.WriteBufferBytes = cmp.Or(int64(t.WriteBuffer), budget.WriteBufferBytes)
	if t.RequestIDMemory != nil {
		budget.RequestIDBytes = int64(*t.RequestIDMemory)
	}
	return budget
}

// GetEngineOptions returns the engine's defaults with these settings applied.
func (t *Tuning) GetEngineOptions() engine.Options {
	options, budget := engine.DefaultOptions(), t.GetMemoryBudget()
	options.MaxOverlayBytes = budget.ScaleQueue(options.MaxOverlayBytes)
	options.ReservableBytes = int(budget.ScaleSize(int64(options.ReservableBytes)))
	options.MaxMirrorCopyBytes = int(budget.ScaleSize(int64(options.MaxMirrorCopyBytes)))
	options.SpillBytes = options.MaxOverlayBytes / 8
	logRetention, maxLogRetention := t.getLogRetention()
	options.Replication.RetainBytes, options.Replication.MaxRetainBytes = int64(logRetention), int64(maxLogRetention)
	options.Replication.FanOut = t.FanOut
	options.Replication.SeparatesGroups = t.Relay
	if t.Relay && t.FanOut == replication.FanOutAuto {
		options.Replication.FanOut = replication.FanOutRotate
	}
	options.Monitor.Policy = t.MonitorPolicy
	options.Rebuild.BytesPerSecond = int64(t.RebuildRate)
	options.BatchInterval = t.BatchInterval.Duration
	options.MaxUnreplicatedBytes = int(t.MaxUnreplicated)
	options.ParallelReads = t.ParallelReads
	options.Compression = logentry.Compression(slices.Index(compressionNames, t.Compression))
	return options
}

// GetStoreOptions returns the settings of the store.
func (t *Tuning) GetStoreOptions() kvstore.Options {
	budget := t.GetMemoryBudget()
	return kvstore.Options{
		IndexBytes: budget.GetIndexBytes(), BlockCacheBytes: budget.BlockCacheBytes, RowCacheBytes: budget.RowCacheBytes,
		WriteBufferBytes: budget.WriteBufferBytes, MaxRequestFilterBytes: budget.GetStepBytes(), CanAllocate: budget.CanAllocate,
		RequestIDRetention: t.RequestIDRetention.Duration, RequestIDMemoryBytes: budget.RequestIDBytes,
	}
}

// ByteSize is a number of bytes, written like "512MiB" or "10MB".
type ByteSize int64

func (s ByteSize) String() string {
	suffixes := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%1024 == 0 && len(suffixes) > 1 {
		s = s / 1024
		suffixes = suffixes[1:]
	}
	return strconv.FormatInt(int64(s), 10) + suffixes[0]
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	size, err := units.ParseSize(string(text))
	*s = ByteSize(size)
	return err
}

// OptionalSize is a size that cannot be turned off. It is 0, for its component's default, only if it is absent.
type OptionalSize int64

func (s OptionalSize) String() string { return ByteSize(s).String() }

// MarshalText implements encoding.TextMarshaler.
func (s OptionalSize) MarshalText() ([]byte, error) { return ByteSize(s).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *OptionalSize) UnmarshalText(text []byte) error {
	size, err := units.ParseSize(string(text))
	if err == nil && size == 0 {
		return fmt.Errorf("invalid size %.32q: this setting cannot be 0; omit it for the default", text)
	}
	*s = OptionalSize(size)
	return err
}

// Duration is written like "500us". It is a struct so that a number without a unit is rejected.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = units.ParseDuration(string(text))
	return err
}
