package respserver

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/host"
)

// A relay's socket pair can be empty while old input waits in its TCP socket, in TLS or in its buffer. So only the relay
// can date that input. It does so in shared memory, because release 0.3.0 expects only the client's bytes on the pair.
//
// The relay stores a time by which no byte had arrived that the successor has yet to read. The successor loads the time
// before it reads. So the time precedes every byte of that read, wherever either is paused.

// arrivalMarkCount is the kernel's default limit of open files. Unused marks take no memory.
const arrivalMarkCount = 1 << 20

// arrivalTable is the shared memory of one relay. Its successors unmap it when they release their last mark.
type arrivalTable struct {
	file   *os.File
	memory []byte
	// marks is memory, and holds results of readSystemClock.
	marks []atomic.Int64
	// openCount counts the marks of OpenArrivalMark that have not been released. It requires arrivalTables.mutex.
	openCount int
}

// ArrivalMark is the entry of one relayed connection. The zero value stands for a relay that has none.
type ArrivalMark struct {
	table *arrivalTable
	index int
}

// GetLocation returns the arguments of OpenArrivalMark for another process. descriptor is -1 for the zero value.
func (m ArrivalMark) GetLocation() (descriptor, index int) {
	if m.table == nil {
		return -1, 0
	}
	return int(m.table.file.Fd()), m.index
}

func (m ArrivalMark) getValue() *atomic.Int64 { return &m.table.marks[m.index] }

// arrivalTables holds the table of this process's relay, and those of its predecessors.
type arrivalTables struct {
	mutex         sync.Mutex
	own           *arrivalTable
	usedMarkCount int
	imported      []*arrivalTable
}

func (t *arrivalTables) allocateMark() (_ ArrivalMark, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.own == nil {
		if t.own, err = createArrivalTable(); err != nil {
			return ArrivalMark{}, err
		}
	}
	if t.usedMarkCount == arrivalMarkCount {
		return ArrivalMark{}, fmt.Errorf("all %d arrival marks are in use", arrivalMarkCount)
	}
	t.usedMarkCount++
	return ArrivalMark{t.own, t.usedMarkCount - 1}, nil
}

// OpenArrivalMark takes ownership of file. Its arguments come from ArrivalMark.GetLocation. Pass the result to
// ImportConnection or ReleaseArrivalMark.
func (s *Server) OpenArrivalMark(file *os.File, index int) (ArrivalMark, error) {
	table, err := s.arrivalTables.importTable(file)
	if err != nil || table.file != file {
		_ = file.Close()
	}
	if err != nil {
		return ArrivalMark{}, err
	}
	if index < 0 || index >= len(table.marks) {
		defer s.ReleaseArrivalMark(ArrivalMark{table: table})
		return ArrivalMark{}, fmt.Errorf("the arrival mark has index %d, expected 0 to %d", index, len(table.marks)-1)
	}
	return ArrivalMark{table, index}, nil
}

// ReleaseArrivalMark takes a result of OpenArrivalMark once, or the zero value.
func (s *Server) ReleaseArrivalMark(mark ArrivalMark) {
	if mark.table == nil {
		return
	}
	t := &s.arrivalTables
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if mark.table.openCount--; mark.table.openCount == 0 {
		t.imported = slices.DeleteFunc(t.imported, func(table *arrivalTable) bool { return table == mark.table })
		mark.table.close()
	}
}

// importTable maps each table once, so that a connection needs no second descriptor.
func (t *arrivalTables) importTable(file *os.File) (*arrivalTable, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range t.imported {
		if tableInfo, err := table.file.Stat(); err == nil && os.SameFile(info, tableInfo) {
			table.openCount++
			return table, nil
		}
	}
	table, err := mapArrivalTable(file, int(info.Size()))
	if err == nil {
		table.openCount = 1
		t.imported = append(t.imported, table)
	}
	return table, err
}

// convertToSystemTime reads the clocks in the order in which a pause between them makes the result earlier.
func (s *Server) convertToSystemTime(localTime host.Time) int64 {
	systemNow := readSystemClock()
	return systemNow - int64(s.service.ReadClock()-localTime)
}

// convertFromSystemTime is the inverse of convertToSystemTime, with an error in the same direction. The result is
// negative for a time before the start of this process.
func (s *Server) convertFromSystemTime(systemTime int64) host.Time {
	now := s.service.ReadClock()
	return now - max(host.Time(readSystemClock()-systemTime), 0)
}
