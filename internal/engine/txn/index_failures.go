package txn

import (
	"errors"
	"fmt"
	"maps"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/metadata"
)

// indexName identifies an index also after its failure has removed its table.
type indexName struct {
	parent api.TableID
	name   string
}

// duplicateError says that the row with key has a value of a unique index too.
type duplicateError struct {
	indexName string
	key       []byte
}

func (e *duplicateError) Error() string {
	return fmt.Sprintf("unique index %q has the same value for key %.128q", e.indexName, e.key)
}

// recordFailure takes the error of the row with key. Its text may quote keys and values, so it stays in memory.
func (b *IndexBuilder) recordFailure(build *indexBuild, key []byte, err error) {
	build.failure = metadata.RejectionCause
	if panicError, isPanic := errors.AsType[*evaluate.PanicError](err); isPanic {
		b.sequencer.logPanic("build an index", panicError)
		build.failure = metadata.PanicCause
	} else if _, isDuplicate := errors.AsType[*duplicateError](err); isDuplicate {
		build.failure = metadata.DuplicateCause
	}
	b.failureDetails[build.getName()] = fmt.Sprintf("key %.128q: %v", key, err)
}

func (b *indexBuild) getName() indexName { return indexName{b.definition.Parent, b.definition.Name} }

// pruneFailureDetails forgets the indexes that have been dropped or created again.
func (b *IndexBuilder) pruneFailureDetails() {
	maps.DeleteFunc(b.failureDetails, func(index indexName, _ string) bool {
		isProposed := b.current != nil && b.current.failure != "" && b.current.getName() == index
		parent := b.catalog.byID[index.parent]
		return !isProposed && (parent == nil || !b.catalog.state.HasIndexFailure(parent.Table, index.name))
	})
}

// ListFailureDetails returns, by index name, the rows at which this epoch's builds for the table called parentName have failed.
func (b *IndexBuilder) ListFailureDetails(parentName []byte) map[string]string {
	details, parent := map[string]string{}, b.sequencer.catalog.findID(parentName)
	for index, detail := range b.failureDetails {
		if index.parent == parent {
			details[index.name] = detail
		}
	}
	return details
}
