package config_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/node/config"
)

const oneNode = `[[node]]
name = "a1"
group = "a"
peer_address = ":7600"
client_address = ":7400"
`

func TestShippedExampleIsValid(t *testing.T) {
	cluster, err := config.Load("../../../deploy/cluster.toml")
	require.NoError(t, err)
	require.Len(t, cluster.GetMembers(), 10)
	_, certificate, _ := cluster.TLS.GetPaths("b2")
	require.True(t, strings.HasPrefix(certificate, "../../../deploy/certs/b2."), certificate)
}

func TestDefaultsAndEquivalentSpellings(t *testing.T) {
	expected, err := config.Parse([]byte(oneNode))
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7400", expected.Nodes[0].ClientAddress)
	fullSize := expected.Tuning
	fullSize.Memory = 8 << 30
	require.Equal(t, engine.DefaultOptions(), fullSize.GetEngineOptions())
	respelled, err := config.Parse(
		[]byte("\ufeff" + strings.NewReplacer("\n", "\r\n\r\n", "name", "NAME", "node", "Node").Replace(oneNode)))
	require.NoError(t, err)
	require.Equal(t, expected, respelled)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(oneNode)
	require.NoError(t, err)
	generatedByFirstRelease := config.GeneratedHeader + "[tuning]\nrow_cache = '0B'\n" + oneNode
	for _, text := range []string{utf16, generatedByFirstRelease} {
		respelled, err = config.Parse([]byte(text))
		require.NoError(t, err)
		require.Equal(t, expected, respelled)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		"no [[node]]":                                     "",
		`line 6: unknown key "node.port"`:                 oneNode + "port = 1",
		"line 2":                                          strings.Replace(oneNode, `"a1"`, `"a1`, 1),
		`peer_address is ":70000"`:                        strings.Replace(oneNode, "7600", "70000", 1),
		"is a wildcard":                                   strings.Replace(oneNode, ":7600", "0.0.0.0:7600", 1),
		`client_address is ""`:                            strings.Replace(oneNode, "client_", "http_", 1),
		`already the peer_address of node "a1"`:           oneNode + strings.Replace(oneNode, "a1", "a2", 1),
		`node "a1" already exists`:                        oneNode + strings.ReplaceAll(oneNode, "00", "01"),
		"no data node":                                    oneNode + "witness = true",
		"[tls] needs ca, certificate and key":             oneNode + "[tls]\nca = 'ca.pem'",
		`invalid size "large"`:                            oneNode + "[tuning]\nblock_cache = 'large'",
		"write_buffer is 64B, expected 1MiB to 1GiB":      oneNode + "[tuning]\nwrite_buffer = '64B'",
		`log_retention: invalid size "64": missing unit`:  oneNode + "[tuning]\nlog_retention = 0x40",
		`line 7: tuning.row_cache: invalid size "1,5GiB"`: oneNode + "[tuning]\nrow_cache = '1,5GiB'",
		"cannot be 0":                                     oneNode + "[tuning]\ndisk_reserve = '0B'",
		`rebuild_rate: invalid size "0"`:                  oneNode + "[tuning]\nrebuild_rate = 0",
		`unknown monitor policy "1"`:                      oneNode + "[tuning]\nmonitor_policy = 1",
		`keys "LEASE" and "lease"`:                        oneNode + "[tuning]\nlease = '1s'\nLEASE = '2s'",
		`keys "Group" and "group"`:                        oneNode + "Group = 'b'",
		`keys "Node" and "node"`: oneNode + strings.NewReplacer("node", "Node", "a1", "a2",
			"00", "01").Replace(oneNode),
		"expected an IP address":                   strings.Replace(oneNode, ":7600", "010.0.0.1:7600", 1),
		"or a host name":                           strings.Replace(oneNode, ":7600", " db1:7600", 1),
		"127.0.0.1:7600 is already":                strings.Replace(oneNode, ":7400", ":07600", 1),
		"UTF-16":                                   "[\x00[\x00",
		`preferred_group is "x", but no data node`: oneNode + "[tuning]\npreferred_group = 'x'",
		"min_lease is 1s, expected 150ms to 350ms": oneNode + "[tuning]\nmin_lease = '1s'",
		"lease is 1ms, expected 200ms":             oneNode + "[tuning]\nlease = '1ms'",
		"request_id_retention is 0s, expected 1s":  oneNode + "[tuning]\nrequest_id_retention = '0s'",
		"missing unit":                             oneNode + "[tuning]\nbatch_interval = 5",
		`compression is "gzip", expected one of n`: oneNode + "[tuning]\ncompression = 'gzip'",
	} {
		_, err := config.Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestSettingsOverrideTuning(t *testing.T) {
	tuning, expected := config.NewDefaultTuning(), engine.DefaultOptions()
	require.NoError(t, tuning.ApplySettings([]string{
		"memory=8GiB",
		"relay=true", "log_retention=10MB", "batch_interval=2ms", "compression=ZSTD", "monitor_policy=timeout",
	}))
	expected.Replication.SeparatesGroups = true
	expected.Replication.RetainBytes, expected.Replication.MaxRetainBytes = 10_000_000, 10_000_000
	expected.BatchInterval = 2 * time.Millisecond
	expected.Compression = logentry.CompressionZstd
	expected.Monitor.Policy = monitor.PolicyTimeoutOnly
	expected.Replication.FanOut = replication.FanOutRotate
	require.Equal(t, expected, tuning.GetEngineOptions())
	require.NoError(t, tuning.ApplySettings([]string{"fan_out=stripe"}))
	require.Equal(t, replication.FanOutStripe, tuning.GetEngineOptions().Replication.FanOut)
	require.ErrorContains(t, tuning.ApplySettings([]string{"fan_out=tree"}),
		"expected one of auto, direct, rotate, stripe")
	require.ErrorContains(t, tuning.ApplySettings([]string{"relay"}), "expected KEY=VALUE")
	require.ErrorContains(t, tuning.ApplySettings([]string{"relay=yes"}), `invalid setting "relay=yes"`)
}

func TestLogRetentionThatIsSetAloneIsAlsoTheMaximum(t *testing.T) {
	for settings, expected := range map[string][2]int64{
		"":                            {4 << 30, 256 << 30},
		"log_retention = 0":           {0, 0},
		"log_retention = '4GiB'":      {4 << 30, 4 << 30},
		"log_retention = '1TiB'":      {1 << 40, 1 << 40},
		"max_log_retention = '1GiB'":  {1 << 30, 1 << 30},
		"max_log_retention = '64GiB'": {4 << 30, 64 << 30},
		"log_retention = '1GiB'\nmax_log_retention = '2GiB'": {1 << 30, 2 << 30},
	} {
		parsed, err := config.Parse([]byte(oneNode + "[tuning]\n" + settings))
		require.NoError(t, err)
		options := parsed.Tuning.GetEngineOptions().Replication
		require.Equal(t, expected, [2]int64{options.RetainBytes, options.MaxRetainBytes}, settings)
	}
	_, err := config.Parse([]byte(oneNode + "[tuning]\nlog_retention = '2GiB'\nmax_log_retention = '1GiB'"))
	require.ErrorContains(t, err, "max_log_retention is 1GiB, expected 2GiB to")
}

func FuzzParse(f *testing.F) {
	f.Add(oneNode + "[tuning]\nblock_cache = '1.5GB'\nlease = '1s'\n[tls]\nca = 'a'\ncertificate = 'b'\nkey = 'c'")
	f.Fuzz(func(t *testing.T, text string) {
		cluster, err := config.Parse([]byte(text))
		if err != nil {
			return
		}
		encoded, err := cluster.Encode()
		require.NoError(t, err)
		decoded, err := config.Parse(encoded)
		require.NoError(t, err)
		require.Equal(t, cluster, decoded)
	})
}

func TestSettingsShareOneMemoryBudget(t *testing.T) {
	tuning := config.NewDefaultTuning()
	require.NoError(t, tuning.ApplySettings([]string{"memory=1GiB"}))
	defaults := tuning.GetStoreOptions()
	require.EqualValues(t, 16<<20, defaults.RequestIDMemoryBytes)
	require.Equal(t, 64<<20, tuning.GetEngineOptions().MaxOverlayBytes)
	require.Equal(t, 16<<20, tuning.GetEngineOptions().MaxMirrorCopyBytes)
	require.NoError(t, tuning.ApplySettings([]string{"request_id_memory=0"}))
	require.Zero(t, tuning.GetStoreOptions().RequestIDMemoryBytes)
	require.Equal(t, defaults.IndexBytes+16<<20, tuning.GetStoreOptions().IndexBytes)
	require.ErrorContains(t, tuning.ApplySettings([]string{"memory=64MiB"}), "memory is 64MiB, expected 400MiB to")

	parsed, err := config.Parse([]byte(oneNode + "\n[tuning]\nrequest_id_memory = 0\n"))
	require.NoError(t, err)
	require.Zero(t, parsed.Tuning.GetStoreOptions().RequestIDMemoryBytes)
}
