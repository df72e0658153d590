//go:build !linux

package respserver

import (
	"errors"
	"os"
)

// A takeover needs Linux.

func readSystemClock() int64 { return 0 }

func createArrivalTable() (*arrivalTable, error) { return nil, errors.ErrUnsupported }

func mapArrivalTable(*os.File, int) (*arrivalTable, error) { return nil, errors.ErrUnsupported }

func (*arrivalTable) close() {}
