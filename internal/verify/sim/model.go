package sim

import (
	"sort"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// tableKey identifies a key. A run never reuses a table's name.
type tableKey struct{ table, key string }

func getOperationKey(operation *api.Operation) tableKey {
	return tableKey{string(operation.Table), string(operation.Key)}
}

// row is what a read returns for a key. The zero row stands for an absent key.
type row struct {
	value   string
	version api.Position
}

// keyState is the state in which a write left a key.
type keyState struct {
	row
	// expiresAfter is the earliest true time at which the key may expire, or 0 if it never does.
	expiresAfter time.Duration
	writer       *loggedWrite
}

// model is a sequential database that keeps, in serial order, every state of every key.
type model map[tableKey][]keyState

// countStates returns how many states key has had by rank.
func (m model) countStates(key tableKey, rank int) int {
	states := m[key]
	return sort.Search(len(states), func(i int) bool { return states[i].writer.rank > rank })
}

func (m model) getState(key tableKey, rank int) keyState {
	if count := m.countStates(key, rank); count > 0 {
		return m[key][count-1]
	}
	return keyState{}
}

// effect is the result of a transaction whose conditions hold.
type effect struct {
	states  map[tableKey]keyState
	results []int64
}

// evaluateTransaction runs c's operations on the state at rank, and returns nil if a condition fails.
func (m model) evaluateTransaction(c *call, rank int, version api.Position) *effect {
	return m.evaluateWithRows(c, rank, version, nil)
}

// evaluateWithRows is evaluateTransaction on a state in which rows replace those at rank.
func (m model) evaluateWithRows(c *call, rank int, version api.Position, rows map[tableKey]row) *effect {
	result := &effect{states: map[tableKey]keyState{}}
	for i := range c.Request.Operations {
		operation := &c.Request.Operations[i]
		key := getOperationKey(operation)
		current, isWritten := result.states[key]
		if replacement, isReplaced := rows[key]; !isWritten && isReplaced {
			current = keyState{row: replacement}
		} else if !isWritten {
			current = m.getState(key, rank)
		}
		exists := current.row != row{}
		if (operation.Condition == api.IfAbsent && exists) || (operation.Condition == api.IfExists && !exists) ||
			(operation.Condition == api.IfVersion && (!exists || current.version != operation.Version)) {
			return nil
		}
		patched, isApplied := "", true
		if operation.Kind == api.OpPatch || len(operation.FieldConditions) > 0 {
			patched, isApplied = evaluateDocument(operation, current.value)
		}
		if !isApplied {
			return nil
		}
		switch operation.Kind {
		case api.OpPut, api.OpPatch:
			next := keyState{row: row{string(operation.Value), version}}
			if operation.Kind == api.OpPatch {
				next.value, next.expiresAfter = patched, current.expiresAfter
			}
			if operation.TTLSeconds != 0 {
				// Expiry times are truncated to milliseconds, and two leaders' wall clocks may differ.
				next.expiresAfter = c.invokedAt + time.Duration(operation.TTLSeconds)*time.Second - maxWallSkew - time.Millisecond
			}
			result.states[key] = next
		case api.OpDelete:
			result.states[key] = keyState{}
		case api.OpAdd:
			counter, err := strconv.ParseInt(current.value, 10, 64)
			counter += operation.Delta
			if (exists && err != nil) || counter < operation.Min || counter > operation.Max {
				return nil
			}
			result.states[key] = keyState{row: row{strconv.FormatInt(counter, 10), version}, expiresAfter: current.expiresAfter}
			result.results = append(result.results, counter)
		case api.OpCheck:
		}
	}
	return result
}
