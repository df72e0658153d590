package engine

import (
	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/metadata"
)

// maxBuildDebt pauses the build of an index before its writes make the leader slow the clients down.
const maxBuildDebt = 0.4

func (l *leader) newIndexBuilder() *txn.IndexBuilder {
	e := l.engine
	builder := txn.NewIndexBuilder(l.sequencer, e.config.Options.IndexBuildRows)
	builder.IsBusy = func() bool { return l.measureDebt() > maxBuildDebt }
	builder.Propose = func(command metadata.LeaderCommand) {
		command.Epoch = e.view.State.Epoch
		e.config.Link.ProposeAsLeader(command)
	}
	return builder
}
