package forward

import (
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/flow/overload"
)

// maxReportedCount bounds each decoded count of a report, so that no sum overflows.
const maxReportedCount = 1 << 24

func appendWriteReport(buffer []byte, report overload.WriteReport) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, report.WriteCount), report.RefusedCount), report.LateCount)
}

func readWriteReport(reader *wire.Reader) overload.WriteReport {
	readCount := func() uint64 { return min(reader.Uint(), maxReportedCount) }
	return overload.WriteReport{WriteCount: readCount(), RefusedCount: readCount(), LateCount: readCount()}
}
