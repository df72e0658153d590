package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	maxSampleCount    = 8192
	readBackBatchSize = 256
)

type sampleKey struct {
	keyID      uint64
	isShipment bool
}

func getSampleKey(r *request) sampleKey { return sampleKey{r.keyID, r.kind == kindTrack} }

// sample is the newest acknowledged write of one key.
type sample struct {
	request    request
	position   api.Position
	cancelSent bool
}

// sampleSet holds a uniform sample of the keys written in a run of any length. It is not safe for
// concurrent use.
type sampleSet struct {
	// samples holds exactly the written keys whose hash has at least zeroBitCount leading zero bits.
	samples      map[sampleKey]sample
	zeroBitCount int
}

func newSampleSet() *sampleSet { return &sampleSet{samples: map[sampleKey]sample{}} }

func (s *sampleSet) isSampled(key sampleKey) bool {
	return bits.LeadingZeros64(hashKeyID(key.keyID)) >= s.zeroBitCount
}

func (s *sampleSet) observeReceipt(r *request, position api.Position) {
	key := getSampleKey(r)
	if !s.isSampled(key) {
		return
	}
	if previous := s.samples[key]; previous.position.Less(position) {
		s.samples[key] = sample{*r, position, previous.cancelSent}
	}
	if len(s.samples) > maxSampleCount {
		s.zeroBitCount++
		maps.DeleteFunc(s.samples, func(key sampleKey, _ sample) bool { return !s.isSampled(key) })
	}
}

// observeCancel records that the booking may be absent from now on, even without a receipt.
func (s *sampleSet) observeCancel(r *request) {
	if existing, found := s.samples[getSampleKey(r)]; found {
		existing.cancelSent = true
		s.samples[getSampleKey(r)] = existing
	}
}

// checkSamples reads every sampled key back.
func (s *sampleSet) checkSamples(
	ctx context.Context, dialer *dialer, schema *schema, timeZero time.Time, check *Check,
) error {
	session := newSession(dialer)
	defer session.close()
	for batch := range slices.Chunk(slices.Collect(maps.Values(s.samples)), readBackBatchSize) {
		var commands []byte
		for i := range batch {
			commands = schema.appendGet(commands, &batch[i].request)
		}
		replies, err := session.executePipeline(ctx, commands, len(batch))
		if err != nil {
			return err
		}
		for i, written := range batch {
			key := schema.appendKey(nil, &written.request)
			if replies[i].GetField("in_doubt").Integer != 0 {
				return fmt.Errorf("GET %s is in_doubt because its table is fenced", key)
			}
			if replies[i].GetField("value").Type == resp.TypeNull &&
				schema.mayHaveExpired(&written.request, time.Since(timeZero)) {
				continue
			}
			check.CheckedCount++
			if err := written.compareReply(schema, replies[i]); err != nil {
				check.addViolation("%s, acknowledged at %v: %v", key, written.position, err)
			}
		}
	}
	return nil
}

// compareReply accepts the sampled write, or a later write by another generator or without a receipt.
func (s *sample) compareReply(schema *schema, reply resp.Value) error {
	value := reply.GetField("value")
	if value.Type == resp.TypeNull {
		if s.cancelSent {
			return nil
		}
		return errors.New("the key is absent")
	}
	switch version, err := parsePositionField(reply, "version"); {
	case err != nil:
		return err
	case s.request.kind == kindCancel:
		return fmt.Errorf("the deleted key exists with version %v", version)
	case version.Less(s.position):
		return fmt.Errorf("the key has the older version %v", version)
	case version == s.position && !schema.hasWrittenValue(&s.request, value.Bytes):
		return errors.New("the value differs from the one written")
	}
	return nil
}
