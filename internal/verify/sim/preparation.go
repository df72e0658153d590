package sim

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// maxPreparationDelay lets the leader apply and evict writes between the preparation of a batch and its receipt.
const maxPreparationDelay = 40 * time.Millisecond

// receiveRequests stands for the goroutine that prepares request batches, and posts them in order.
func (p *process) receiveRequests(sender *node, payload []byte) {
	s := p.simulation
	receive := p.engine.Prepare(sender.slot, host.ChannelRequest, payload)
	if receive == nil {
		receive = func() { p.engine.Receive(sender.slot, host.ChannelRequest, payload) }
	}
	if s.random.drawBool(s.config.slowPreparationProbability) {
		p.preparedAt = max(p.preparedAt, s.now+s.random.drawDuration(1, maxPreparationDelay))
	}
	if p.preparedAt < s.now {
		p.engineHost.Post(receive)
		return
	}
	p.preparedAt++
	s.schedule(p.preparedAt-s.now, func() { p.engineHost.Post(receive) })
}

func (o observedStore) Get(table api.TableID, key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	if options.MemoryOnly && !o.drawIsInMemory() {
		return storedvalue.Value{}, storage.ErrNotInMemory
	}
	if delay := o.node.readDelays[string(key)]; delay > 0 {
		if options.MemoryOnly {
			return storedvalue.Value{}, storage.ErrNotInMemory
		}
		o.node.process.readDelay += delay
	}
	return o.Store.Get(table, key, options)
}

// GetRows takes as long as its slowest read, because the reads overlap.
func (o observedStore) GetRows(reads []storage.RowRead) error {
	var delay time.Duration
	for i := range reads {
		if !reads[i].Options.MemoryOnly {
			delay = max(delay, o.node.readDelays[string(reads[i].Key)])
		}
	}
	o.node.process.readDelay += delay
	err := o.Store.GetRows(reads)
	for i := range reads {
		if read := &reads[i]; read.Options.MemoryOnly && (!o.drawIsInMemory() || o.node.readDelays[string(read.Key)] > 0) {
			read.Value, read.IsNotInMemory = storedvalue.Value{}, true
		}
	}
	return err
}

func (o observedStore) GetRequest(query storage.RequestQuery) (storage.RequestRecord, error) {
	if query.MemoryOnly && !o.drawIsInMemory() {
		return storage.RequestRecord{}, storage.ErrNotInMemory
	}
	return o.Store.GetRequest(query)
}

func (o observedStore) drawIsInMemory() bool {
	s := o.node.simulation
	return s.random.drawBool(s.config.inMemoryProbability)
}
