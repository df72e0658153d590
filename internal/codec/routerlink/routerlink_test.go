package routerlink

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadMessage(f *testing.F) {
	f.Add(AppendMessage(nil, KindStatus, 7, []byte("{}")))
	f.Add(AppendMessage(nil, kindCount, 0, nil))
	f.Add(bytes.Repeat([]byte{0xff}, headerBytes))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bufio.NewReader(bytes.NewReader(input))
		header, err := ReadHeader(reader)
		if err != nil {
			return
		}
		require.Less(t, header.Kind, kindCount)
		if body, err := header.ReadBody(reader); err == nil {
			require.True(t, bytes.HasPrefix(input, AppendMessage(nil, header.Kind, header.Tag, body)))
		}
	})
}
