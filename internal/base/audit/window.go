package audit

import (
	"net/netip"
	"time"
)

const (
	windowDuration = 10 * time.Second
	// A window takes that many distinct records of each class.
	maxSuccessCount, maxFailureCount = 10_000, 1000
	// maxAddressFailureCount keeps one client from hiding the failures of the others.
	maxAddressFailureCount = 100
)

// class is a set of records that share a quota, so that a flood of one kind suppresses no other.
type class struct {
	event               string
	isChange, isFailure bool
	// address is set in the class of one client's failures.
	address netip.Addr
}

// window holds the records of windowDuration. Only the writer ends it, so the quotas also bound the memory while the
// disk is stalled.
type window struct {
	// queue holds the lines that the writer has not taken.
	queue []line
	// repeatCounts holds, for each distinct record, the number of occurrences that no line has stated.
	repeatCounts map[Record]uint64
	classCounts  map[class]int
}

func newWindow() window {
	return window{repeatCounts: map[Record]uint64{}, classCounts: map[class]int{}}
}

// addRecord queues the first occurrence of record, and counts any other.
func (w *window) addRecord(record Record) (isQueued, isSuppressed bool) {
	if _, isRepeat := w.repeatCounts[record]; isRepeat {
		w.repeatCounts[record]++
		return false, false
	}
	shared := class{event: record.Event, isChange: record.IsChange, isFailure: !record.IsChange && record.Result != ResultOK}
	own, maxCount := shared, maxSuccessCount
	own.address = record.Address
	if shared.isFailure {
		maxCount = maxFailureCount
	}
	summary := Record{Event: record.Event, Result: ResultSuppressed, IsChange: record.IsChange}
	switch {
	case shared.isFailure && w.classCounts[own] >= maxAddressFailureCount:
		summary.Address = record.Address
	case w.classCounts[shared] < maxCount:
		w.classCounts[shared]++
		if shared.isFailure && own != shared {
			w.classCounts[own]++
		}
		if !record.IsChange {
			w.repeatCounts[record] = 0
		}
		w.queue = append(w.queue, line{time.Now().UTC(), record, 1})
		return true, false
	}
	w.repeatCounts[summary]++
	return false, true
}

// queueCounts adds the lines that end the window.
func (w *window) queueCounts() {
	endTime := time.Now().UTC()
	for record, count := range w.repeatCounts {
		if count > 0 {
			w.queue = append(w.queue, line{endTime, record, count})
		}
	}
}
