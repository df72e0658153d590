package feed

// NewCursor exports newCursor to the package's external tests.
var NewCursor = (*Feed).newCursor
