package evaluate

import "github.com/tervola/quorate/internal/codec/storedvalue"

// TextCache holds the texts of the last patched rows, so that the next edit of a hot row need not decompress and
// validate what the previous one has just produced. It belongs to one goroutine. A nil TextCache holds nothing.
type TextCache struct {
	rows       [16]struct{ stored, text []byte }
	nextOffset int
}

// editCodec is what an edit uses to convert rows.
type editCodec struct {
	*storedvalue.Codec
	cache   *TextCache
	scratch *editScratch
}

// findOffset compares addresses, because a stored form is immutable, and the cache keeps its memory from being reused.
func (c *TextCache) findOffset(stored []byte) int {
	for i := 0; c != nil && len(stored) > 0 && i < len(c.rows); i++ {
		if cached := c.rows[i].stored; len(cached) == len(stored) && &cached[0] == &stored[0] {
			return i
		}
	}
	return -1
}

// findText returns the text of stored, which is valid JSON, or nil.
func (c *TextCache) findText(stored []byte) []byte {
	if offset := c.findOffset(stored); offset >= 0 {
		return c.rows[offset].text
	}
	return nil
}

// addText records a row that replaces the stored form previous.
func (c *TextCache) addText(previous, stored, text []byte) {
	if c == nil || len(text) > maxPrefetchedDocumentBytes {
		return
	}
	offset := c.findOffset(previous)
	if offset < 0 {
		offset, c.nextOffset = c.nextOffset, (c.nextOffset+1)%len(c.rows)
	}
	c.rows[offset].stored, c.rows[offset].text = stored, text
}
