package api

import "time"

// SlowWrites lists the slowest recent writes of one node's clients, slowest first.
type SlowWrites struct {
	Node   string      `json:"node"`
	Writes []SlowWrite `json:"writes"`
}

// SlowRequests is SlowWrites with the slowest reads too.
type SlowRequests struct {
	Node     string        `json:"node"`
	Requests []SlowRequest `json:"requests"`
}

// SelectWrites omits the reads, and the rows of the writes: programs rely on SlowWrites to hold no key.
func (r SlowRequests) SelectWrites() SlowWrites {
	selected := SlowWrites{Node: r.Node, Writes: []SlowWrite{}}
	for _, request := range r.Requests {
		if request.Kind == "write" {
			request.Rows = nil
			selected.Writes = append(selected.Writes, request)
		}
	}
	return selected
}

// SlowWrite is a SlowRequest whose Kind is write.
type SlowWrite = SlowRequest

// SlowRequest describes a request without its values or ID.
type SlowRequest struct {
	// Kind is write, get, range or query.
	Kind string `json:"kind"`
	// Rows names the row of a get, the start of a range, or the table of a query. For a write it names the first
	// few, or only the one with a conflict.
	Rows []RowName `json:"rows,omitempty"`
	// Address is the client's network address.
	Address string `json:"address,omitempty"`
	// Time is when the reply was written.
	Time time.Time `json:"time"`
	User string    `json:"user"`
	// Result is "OK" or the prefix of the error. Rule is what the receipt names.
	Result         string `json:"result"`
	Rule           string `json:"rule"`
	OperationCount int    `json:"operation_count"`
	RequestBytes   int    `json:"request_bytes"`
	// TotalMillis is the sum of Stages, which are in order of occurrence.
	TotalMillis float64     `json:"total_ms"`
	Stages      []StageTime `json:"stages"`
}

// StageTime is the time that a request spent in one stage.
type StageTime struct {
	Name   string  `json:"name"`
	Millis float64 `json:"ms"`
}
