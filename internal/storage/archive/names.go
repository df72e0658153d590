package archive

import (
	"context"
	"fmt"
	"iter"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const clusterName, firstPositionName, logDirectory, catalogDirectory = "cluster", "start", "log", "catalog"

const (
	indexesPerDirectory = 1_000_000
	// The first window of listChildren fits into one page of an S3 listing.
	firstWindowWidth, windowGrowth = 1000, 8
)

// segmentPathPattern matches a segment and its directories. The levels keep each listing short.
var segmentPathPattern = regexp.MustCompile(`^log/\d{11}(/\d{3}(/\d{6})?)?$`)

func formatSegmentName(firstIndex uint64) string {
	return fmt.Sprintf("%s/%011d/%03d/%06d", logDirectory, firstIndex/1e9, firstIndex/1e6%1e3, firstIndex%1e6)
}

func formatCatalogName(version uint64) string {
	return fmt.Sprintf("%s/%020d", catalogDirectory, version)
}

// supplementSuffix marks a catalog outside the chain of PreviousVersion, which has a dictionary that the chain lacks.
const supplementSuffix = "-dictionaries"

// catalogObject identifies an object of catalogDirectory.
type catalogObject struct {
	version      uint64
	isSupplement bool
}

func (o catalogObject) formatName() string {
	if o.isSupplement {
		return formatCatalogName(o.version) + supplementSuffix
	}
	return formatCatalogName(o.version)
}

// listCatalogObjects returns the stored catalogs and supplements, in ascending order.
func (a *Archive) listCatalogObjects(ctx context.Context) (objects []catalogObject, err error) {
	names, err := a.store.ListNames(ctx, catalogDirectory)
	for _, name := range names {
		digits, isSupplement := strings.CutSuffix(name, supplementSuffix)
		if version, err := strconv.ParseUint(digits, 10, 64); err == nil {
			objects = append(objects, catalogObject{version, isSupplement})
		}
	}
	return objects, err
}

// listCatalogVersions returns the versions of the stored catalogs, in ascending order.
func (a *Archive) listCatalogVersions(ctx context.Context) (versions []uint64, err error) {
	objects, err := a.listCatalogObjects(ctx)
	for _, object := range objects {
		if !object.isSupplement {
			versions = append(versions, object.version)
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
	for child, err := range a.listChildren(ctx, directory, startName, order) {
		if err != nil {
			yield(0, err)
			return false
		}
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

// listChildren yields at least the names in directory from startName on. A directory of segments can have 50,000 names,
// which S3 lists only forwards and 1,000 at a time. So a descending walk lists it in windows that grow.
func (a *Archive) listChildren(
	ctx context.Context, directory, startName string, order direction,
) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		yieldRange := func(after, through string) bool {
			names, err := a.store.ListNamesBetween(ctx, directory, after, through)
			if err != nil {
				yield("", err)
				return false
			}
			if order == descending {
				slices.Reverse(names)
			}
			return !slices.ContainsFunc(names, func(name string) bool { return !yield(name, nil) })
		}
		startDirectory, startChild := path.Split(startName)
		if order == ascending || len(directory)+1 < len(startDirectory) {
			yieldRange("", "")
			return
		}
		last := indexesPerDirectory - 1
		if directory+"/" == startDirectory {
			last, _ = strconv.Atoi(startChild) // formatSegmentName has formatted it.
		}
		formatChild := func(offset int) string { return fmt.Sprintf("%06d", offset) }
		for width := firstWindowWidth; last >= width; last, width = last-width, width*windowGrowth {
			if !yieldRange(formatChild(last-width), formatChild(last)) {
				return
			}
		}
		yieldRange("", formatChild(last))
	}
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
