package storage

// Checkpointer copies a store to another node.
type Checkpointer interface{}
