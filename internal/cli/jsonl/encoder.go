package jsonl

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// rowEncoder writes the lines of type record. Unlike encoding/json, it copies each value once.
type rowEncoder struct{ *bufio.Writer }

func newRowEncoder(output io.Writer) rowEncoder {
	return rowEncoder{bufio.NewWriterSize(output, 256<<10)}
}

// encodeRow takes a row whose Data is not compressed.
func (e rowEncoder) encodeRow(table string, key []byte, row storedvalue.Value) error {
	line := appendField(append(e.AvailableBuffer(), `{"table":`...), []byte(table))
	line = appendField(append(line, `,"key":`...), key)
	line = appendField(append(line, `,"value":`...), row.Data)
	line = strconv.AppendQuote(append(line, `,"version":`...), row.Version.String())
	if row.ExpiresAt != 0 {
		line = strconv.AppendInt(append(line, `,"expires_at":`...), row.ExpiresAt, 10)
	}
	_, err := e.Write(append(line, "}\n"...))
	return err
}

// appendField appends the encoding of strictjson.Bytes.
func appendField(line, data []byte) []byte {
	extended, err := jsontext.AppendQuote(line, data)
	if err != nil { // data is not UTF-8.
		return append(base64.StdEncoding.AppendEncode(append(line, `{"base64":"`...), data), `"}`...)
	}
	// Some readers end a line at these characters.
	for _, separator := range [][2]string{{"\u2028", `\u2028`}, {"\u2029", `\u2029`}} {
		if bytes.Contains(data, []byte(separator[0])) {
			escaped := bytes.ReplaceAll(extended[len(line):], []byte(separator[0]), []byte(separator[1]))
			extended = append(extended[:len(line)], escaped...)
		}
	}
	return extended
}
