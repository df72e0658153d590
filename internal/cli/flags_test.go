package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseCommandLine(t *testing.T, line string) (*Commands, error) {
	t.Helper()
	commands := new(Commands)
	_, err := newParser(t.Context(), commands).Parse(strings.Fields(line))
	return commands, err
}

func TestIntegersAreDecimal(t *testing.T) {
	commands, err := parseCommandLine(t, "add t k 010 --min=-010 --max 09")
	require.NoError(t, err)
	require.Equal(t, []int64{10, -10, 9}, []int64{commands.Add.Delta, *commands.Add.Min, *commands.Add.Max})
	commands, err = parseCommandLine(t, "certs --config c --output o --days 030")
	require.NoError(t, err)
	require.EqualValues(t, 30, commands.Certs.Days)
}

func TestListFlagsAccumulate(t *testing.T) {
	commands, err := parseCommandLine(t, "user alter u --right a=read,b=write --right *=none --addr x:1 --addr y:1")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "read", "b": "write", "*": "none"}, commands.User.Alter.Rights)
	require.Equal(t, []string{"x:1", "y:1"}, commands.User.Addr)
	commands, err = parseCommandLine(t, "dev --set a=1,5GiB,b=2 --set c=3")
	require.NoError(t, err)
	require.Equal(t, settingList{"a=1,5GiB", "b=2", "c=3"}, commands.Dev.Set)
}

func TestEmptyFlagsWithAMeaningAreAccepted(t *testing.T) {
	commands, err := parseCommandLine(t, "table alter t --minimum-rule= --user=")
	require.NoError(t, err)
	require.Equal(t, new(""), commands.Table.Alter.Settings.MinimumRule)
}

func TestInvalidFlagsNameTheCause(t *testing.T) {
	for line, expected := range map[string]string{
		"add t k 0x10":                         `invalid integer "0x10"`,
		"add t k 1_000":                        `invalid integer "1_000"`,
		"add t k 9223372036854775808":          "from -9223372036854775808 to 9223372036854775807",
		"certs --days 65536":                   "from 0 to 65535",
		"add t k 1 --min 0 --min=-5":           "--min is repeated",
		"put t k v --scope all --scope async":  "--scope is repeated",
		"table --user a list --user b":         "--user is repeated",
		"put t k v --id=":                      "--id is empty",
		"dev --restore=":                       "--restore is empty",
		"status --addr=":                       "--addr is empty",
		"get t k --stale 5":                    "missing unit",
		"get t k --stale=-5s":                  "negative",
		"bench --rate 90.000":                  "thousands separator",
		"bench --hot-key-share 0,5":            "comma",
		"user alter u --right t=read,t=admin":  `key "t" is repeated`,
		"user alter u --right t=a --right t=b": `key "t" is repeated`,
		"dev --set lease=1s --set LEASE=2s":    `key "LEASE" is repeated`,
		"user alter u --right t=read,write":    `invalid item "write"`,

		"table alter t --write-while-fenced --no-write-while-fenced": "--write-while-fenced is repeated",
	} {
		_, err := parseCommandLine(t, line)
		require.ErrorContains(t, err, expected, line)
	}
}
