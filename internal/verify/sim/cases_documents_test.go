package sim

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSeedsWithDocumentsPassAndRepeatEdits(t *testing.T) {
	summary := RunSeeds(SeedRange{First: firstDocumentSeed, Count: 120, WorkerCount: runtime.GOMAXPROCS(0)})
	requireCheckedSeeds(t, &summary)
	for _, name := range []string{"edit_repeated", "edit_job_started"} {
		assert.Contains(t, summary.Events, name)
	}
}
