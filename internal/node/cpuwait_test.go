package node

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestCPUTimesKeepGrowingWhenAThreadExits(t *testing.T) {
	var reader cpuReader
	reader.addReading(map[int]procfs.ProcSchedstat{
		1: {RunningNanoseconds: 10, WaitingNanoseconds: 20},
		2: {RunningNanoseconds: 1000, WaitingNanoseconds: 2000},
	})
	reader.addReading(map[int]procfs.ProcSchedstat{
		1: {RunningNanoseconds: 15, WaitingNanoseconds: 50},
		3: {RunningNanoseconds: 1, WaitingNanoseconds: 2},
	})
	require.EqualValues(t, 1016, reader.running)
	require.EqualValues(t, 2052, reader.waiting)
}
