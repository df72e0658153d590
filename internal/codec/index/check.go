package index

import (
	"bytes"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
)

// Checker compares each ready index with its table, in one pass over all rows and in constant memory: it adds up the
// hashes of the entries that the rows yield, and those of the stored entries.
type Checker struct {
	codec  *storedvalue.Codec
	checks []*check
	// byTable has the checks of a parent, or the one of an index's table.
	byTable map[api.TableID][]*check
	entries []Entry
}

type check struct {
	*Definition
	parentName       string
	isReady          bool
	expected, stored entrySet
	// rejection describes the first row that the index rejects, and undecodable the first that has no known dictionary.
	rejection, undecodable string
}

type entrySet struct{ count, hashSum uint64 }

func (s *entrySet) addEntry(entry Entry) {
	s.count++
	s.hashSum += xxh3.HashSeed(entry.Key, xxh3.Hash(entry.Value))
}

// NewChecker returns a Checker of the indexes that state defines.
func NewChecker(state *metadata.State) *Checker {
	c := &Checker{codec: storedvalue.NewCodec(nil), byTable: map[api.TableID][]*check{}}
	c.codec.SetState(state)
	for i := range state.Tables {
		if table := &state.Tables[i]; table.Index != nil {
			added := &check{Definition: NewDefinition(table), parentName: state.GetTable(table.Index.Parent).Name}
			c.checks = append(c.checks, added)
			c.byTable[table.ID] = []*check{added}
			c.byTable[added.Parent] = append(c.byTable[added.Parent], added)
		}
	}
	return c
}

// AddRow takes each row of one state once, in its stored form. It reports whether the row belongs to an index.
func (c *Checker) AddRow(table api.TableID, key, stored []byte) (isOfIndex bool) {
	switch checks := c.byTable[table]; {
	case len(checks) == 0:
		return false
	case checks[0].Table != table:
		c.addExpected(checks, key, stored)
		return false
	case bytes.Equal(key, ProgressKey):
		checks[0].isReady = DecodeProgress(stored).IsReady
	default:
		checks[0].stored.addEntry(Entry{key, stored})
	}
	return true
}

func (c *Checker) addExpected(checks []*check, key, stored []byte) {
	text, decodeErr := c.codec.Decode(stored)
	value, parseErr := document.Parse(text)
	for _, current := range checks {
		err := parseErr
		if c.entries = c.entries[:0]; err == nil {
			c.entries, err = current.AppendEntries(c.entries, key, value)
		}
		for _, entry := range c.entries {
			current.expected.addEntry(entry)
		}
		if decodeErr != nil && current.undecodable == "" {
			current.undecodable = fmt.Sprintf("key %.128q: %s", key, decodeErr.Message)
		} else if err != nil && current.rejection == "" {
			current.rejection = fmt.Sprintf("key %.128q: %v", key, err)
		}
	}
}

// ListResults follows the last AddRow.
func (c *Checker) ListResults() (results []api.IndexCheck) {
	for _, current := range c.checks {
		result := api.IndexCheck{
			IndexName:  api.IndexName{Table: current.parentName, Name: current.Name},
			EntryCount: current.stored.count, ExpectedCount: current.expected.count, Result: api.IndexEqual,
		}
		switch {
		case !current.isReady:
			result.Result = api.IndexBuilding
		case current.undecodable != "":
			result.Result, result.Error = api.IndexUnchecked, current.undecodable
		case current.rejection != "" || current.expected != current.stored:
			result.Result, result.Error = api.IndexDifferent, current.rejection
		}
		results = append(results, result)
	}
	return results
}
