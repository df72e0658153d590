package storedvalue

import (
	_ "embed"
	"regexp"
	"strings"
	"sync"
)

// A dictionary outlives the rows that it was trained on, and every member and backup holds it. So it must not
// contain their text. Most of its gain comes from what JSON documents repeat between their values: field names
// and punctuation. But a field name can be data too, as in {"jane.doe": 5}, and no statistic tells the two
// apart when all sampled rows belong to one person. So a field name qualifies only if it consists of words of
// a fixed, public list. A dictionary's content is then made of that list and punctuation, whatever the rows
// hold. journal/deleted-data.md compares the alternatives.

const (
	// minFragmentPercent is the share of the samples in which a fragment must occur.
	minFragmentPercent = 10
	// minFragmentBytes is the shortest match of Zstandard's fastest encoder.
	minFragmentBytes = 4
	maxFieldBytes    = 48
	punctuation      = "{}[],: \t\r\n"
)

var (
	//go:embed field_words.txt
	fieldWordList string
	getFieldWords = sync.OnceValue(func() map[string]bool {
		words := map[string]bool{}
		for word := range strings.FieldsSeq(fieldWordList) {
			for _, suffix := range []string{"", "s", "es", "d", "ed"} {
				words[word+suffix] = true
			}
		}
		return words
	})

	fieldPattern = regexp.MustCompile(`^[@$]?[A-Za-z_-]+[0-9]?$`)
	// wordPattern splits snake_case, kebab-case, camelCase and UPPER_CASE.
	wordPattern = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)
	// tokenPattern matches a string, with its colon if it is a field name, or any other run of data.
	tokenPattern = regexp.MustCompile(`(?s)"((?:[^"\\]|\\.)*)"(\s*:)?|[^` + regexp.QuoteMeta(punctuation) + `]+`)
)

func isGenericField(name string) bool {
	words := wordPattern.FindAllString(name, -1)
	for _, word := range words {
		if !getFieldWords()[strings.ToLower(word)] {
			return false
		}
	}
	return len(words) > 0 && len(name) <= maxFieldBytes && fieldPattern.MatchString(name)
}

// splitStructure returns the text between the data of a JSON document, such as `","status":"`. The document
// may be truncated, or no JSON at all.
func splitStructure(document string) (fragments []string) {
	start := 0
	for _, match := range tokenPattern.FindAllStringSubmatchIndex(document, -1) {
		dataStart, dataEnd := match[0], match[1]
		isString, isField := match[2] >= 0, match[4] >= 0
		if isString {
			dataStart = match[2]
			dataEnd = match[3]
		}
		data := document[dataStart:dataEnd]
		if data == "" || (!isString && data == "null") || (isField && isGenericField(data)) {
			continue
		}
		fragments = append(fragments, document[start:dataStart])
		start = dataEnd
	}
	return append(fragments, document[start:])
}

// extractStructure returns the fragments that are frequent in samples, in order of first occurrence.
func extractStructure(samples [][]byte) (content []byte) {
	var fragments []string
	sampleCounts := map[string]int{}
	for _, sample := range samples {
		seen := map[string]bool{}
		for _, fragment := range splitStructure(string(sample)) {
			if sampleCounts[fragment] == 0 {
				fragments = append(fragments, fragment)
			}
			if !seen[fragment] {
				sampleCounts[fragment]++
			}
			seen[fragment] = true
		}
	}
	for _, fragment := range fragments {
		isFrequent := 100*sampleCounts[fragment] >= minFragmentPercent*len(samples)
		if isFrequent && len(fragment) >= minFragmentBytes && len(content)+len(fragment) <= dictionaryBytes {
			content = append(content, fragment...)
		}
	}
	return content
}
