package console

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONOutputHasNoTerminalControls(t *testing.T) {
	const key = "a\x1b\x7f\u009b2J\u202e\U000e0001 ä"
	var output strings.Builder
	require.NoError(t, (&Console{Output: &output, JSON: true}).printResult(key, nil))
	require.Equal(t, `"a\u001b\u007f\u009b2J\u202e\udb40\udc01 ä"`+"\n", output.String())
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	require.Equal(t, key, decoded)
}
