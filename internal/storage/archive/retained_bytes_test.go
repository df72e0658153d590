package archive

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestRecordedCatalogsAreBoundedInBytes(t *testing.T) {
	const userCount, rightCount, changeCount, maxBytes = 100, 100, 90, 8 << 20
	for _, changedUserCount := range []int{1, userCount} {
		users := make([]metadata.User, userCount)
		for i := range users {
			users[i].Rights = map[string]string{}
			for number := range rightCount {
				users[i].Rights[fmt.Sprint("table", number)] = "read"
			}
		}
		recorder, startBytes := CatalogRecorder{MaxBytes: maxBytes}, measureLiveBytes()
		for sequence := range uint64(changeCount) {
			users = slices.Clone(users)
			for i := range changedUserCount {
				users[i].Rights = maps.Clone(users[i].Rights)
				delete(users[i].Rights, fmt.Sprint("table", sequence))
			}
			state := newSequencedState(sequence + 1)
			state.Users = users
			recorder.RecordState(state, 0, time.Now())
		}
		require.Less(t, measureLiveBytes()-startBytes, maxBytes*3/2)
		catalogs, latest := recorder.listCatalogs(0)
		require.EqualValues(t, changeCount, latest.GetCatalogSequence())
		require.Equal(t, changedUserCount == 1, len(catalogs) == changeCount, "%d catalogs remain", len(catalogs))
	}
}
