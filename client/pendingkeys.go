package client

import (
	"slices"
	"sync"
)

// pendingKeys knows the keys of a Client's unanswered writes. A call of such a key may wait at the leader for as long as
// that write does, and would delay every later call of its connection. So it takes another one.
type pendingKeys struct {
	mutex sync.Mutex
	// classes holds a count for each class that has writes of the key.
	classes map[tableKey][]classCount
}

type tableKey struct{ table, key string }

type classCount struct {
	class string
	count int
}

// selectReadClass returns the class of a read that the leader answers.
func (p *pendingKeys) selectReadClass(key tableKey) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasOtherClassLocked(key, readClass) {
		return waitingPrefix + readClass
	}
	return readClass
}

func (p *pendingKeys) hasOtherClassLocked(key tableKey, class string) bool {
	return slices.ContainsFunc(p.classes[key], func(entry classCount) bool { return entry.class != class })
}

// addWrite returns the class of a write. Pass it to removeWrite when the call ends.
func (p *pendingKeys) addWrite(scope string, operations []Operation) (class string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	class = writeClass + scope
	if slices.ContainsFunc(operations, func(o Operation) bool { return p.hasOtherClassLocked(o.getKey(), class) }) {
		class = waitingPrefix + class
	}
	p.addCountsLocked(class, operations, 1)
	return class
}

func (p *pendingKeys) removeWrite(class string, operations []Operation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addCountsLocked(class, operations, -1)
}

func (p *pendingKeys) addCountsLocked(class string, operations []Operation, delta int) {
	if p.classes == nil {
		p.classes = map[tableKey][]classCount{}
	}
	for i := range operations {
		key := operations[i].getKey()
		entries := p.classes[key]
		index := slices.IndexFunc(entries, func(entry classCount) bool { return entry.class == class })
		if index < 0 {
			index, entries = len(entries), append(entries, classCount{class: class})
		}
		if entries[index].count += delta; entries[index].count == 0 {
			entries = slices.Delete(entries, index, index+1)
		}
		if len(entries) == 0 {
			delete(p.classes, key)
		} else {
			p.classes[key] = entries
		}
	}
}

func (o *Operation) getKey() tableKey { return tableKey{o.table, o.key} }
