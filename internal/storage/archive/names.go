package archive

import (
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const clusterName, logDirectory, catalogDirectory = "cluster", "log", "catalog"

// segmentPathPattern matches a segment and its directories. The levels keep each listing short.
var segmentPathPattern = regexp.MustCompile(`^log/\d{11}(/\d{3}(/\d{6})?)?$`)

func formatSegmentName(firstIndex uint64) string {
	return fmt.Sprintf("%s/%011d/%03d/%06d", logDirectory, firstIndex/1e9, firstIndex/1e6%1e3, firstIndex%1e6)
}

func formatCatalogName(version uint64) string {
	return fmt.Sprintf("%s/%020d", catalogDirectory, version)
}

// listCatalogVersions returns the versions of the stored catalogs, in ascending order.
func (a *Archive) listCatalogVersions(ctx context.Context) (versions []uint64, err error) {
	names, err := a.store.ListNames(ctx, catalogDirectory)
	for _, name := range names {
		if version, err := strconv.ParseUint(name, 10, 64); err == nil {
			versions = append(versions, version)
		}
	}
	return versions, err
}

// direction is the sign of the comparison of an element with the one before it.
type direction int

const (
	ascending  direction = 1
	descending direction = -1
)

// listSegments yields the first indexes of the segments that start at startIndex or beyond it.
func (a *Archive) listSegments(ctx context.Context, startIndex uint64, order direction) iter.Seq2[uint64, error] {
	return func(yield func(uint64, error) bool) {
		a.walkDirectory(ctx, logDirectory, formatSegmentName(startIndex), order, yield)
	}
}

// walkDirectory reports whether the walk continues.
func (a *Archive) walkDirectory(
	ctx context.Context, directory, startName string, order direction, yield func(uint64, error) bool,
) bool {
	children, err := a.store.ListNames(ctx, directory)
	if err != nil {
		yield(0, err)
		return false
	}
	if order == descending {
		slices.Reverse(children)
	}
	for _, child := range children {
		name := directory + "/" + child
		if !segmentPathPattern.MatchString(name) || direction(strings.Compare(startName[:len(name)], name)) == order {
			continue
		}
		if len(name) < len(startName) {
			if !a.walkDirectory(ctx, name, startName, order, yield) {
				return false
			}
		} else if !yield(strconv.ParseUint(strings.ReplaceAll(name[len(logDirectory):], "/", ""), 10, 64)) {
			return false
		}
	}
	return true
}

// findSegment returns the first element of listSegments, or 0.
func (a *Archive) findSegment(ctx context.Context, startIndex uint64, order direction) (uint64, error) {
	for firstIndex, err := range a.listSegments(ctx, startIndex, order) {
		if err != nil {
			return 0, err
		}
		return firstIndex, nil
	}
	return 0, nil
}
