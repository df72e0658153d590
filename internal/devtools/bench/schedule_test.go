package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFaultCommands(t *testing.T) {
	for text, expected := range map[string][][]string{
		"kill a1,a2@1s":                   {{"kill", "a1", "a2"}, {"start", "a1", "a2"}},
		"delay a1,a2 30ms @ 1s + 2s":      {{"delay", "a1", "30ms"}, {"delay", "a2", "30ms"}, {"heal"}},
		"partition a1,a2 --one-way@1s+2s": {{"partition", "a1,a2", "--one-way"}, {"heal"}},
	} {
		fault, err := ParseFault(text)
		require.NoError(t, err)
		assert.Equal(t, expected, append(fault.listCommands(), fault.getUndoCommand()))
	}
}

func TestParseFaultNamesCause(t *testing.T) {
	for text, expectedError := range map[string]string{
		"pause a1":          "expected ACTION NODES",
		"reboot a1@1s":      `action is "reboot"`,
		"delay a1@1s":       "0 parameters",
		"kill a1 a2@1s":     "comma-separated",
		"pause a1@-1s":      `start is "-1s"`,
		"pause a1@1s+3":     `length is "3"`,
		"pause a1@1s+3s/2s": `period is "2s"`,
	} {
		_, err := ParseFault(text)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRepeatedBurstSetsRate(t *testing.T) {
	burst, err := ParseBurst("9@2s+2s/3s")
	require.NoError(t, err)
	settings := Settings{Rate: 4, Bursts: []Burst{burst}}
	var rates []float64
	for second := range time.Duration(8) {
		rates = append(rates, settings.getRate(second*time.Second))
	}
	assert.Equal(t, []float64{4, 4, 9, 9, 4, 9, 9, 4}, rates)
	assert.Equal(t, []Span{{2 * time.Second, 2 * time.Second, 0}, {5 * time.Second, time.Second, 0}},
		burst.listOccurrences(6*time.Second))
	_, err = ParseBurst("NaN@1s")
	require.ErrorContains(t, err, "with a rate of 1 to")
}

func FuzzParseSchedule(f *testing.F) {
	f.Add("90000@10s+5s/20s")
	f.Add("delay c3 30ms@0s+1ms/100ms")
	f.Fuzz(func(t *testing.T, text string) {
		burst, _ := ParseBurst(text)
		fault, _ := ParseFault(text)
		for _, span := range []Span{burst.Span, fault.Span} {
			for _, occurrence := range span.listOccurrences(time.Minute) {
				require.Positive(t, occurrence.Length)
				require.True(t, span.overlaps(occurrence.Start, occurrence.Start))
			}
		}
	})
}
