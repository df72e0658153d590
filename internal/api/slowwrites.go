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

// SlowWrite is a SlowRequest whose Kind is write.
type SlowWrite = SlowRequest

// SlowRequest describes a request without its tables, keys, values or ID.
type SlowRequest struct {
	// Kind is write, get or range.
	Kind string `json:"kind"`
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
