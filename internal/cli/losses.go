package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// LossesCommand is `quorate losses`.
type LossesCommand struct {
	Writes       bool            `xor:"action" help:"List each write that is known, and say whether any is missing."`
	Resubmit     positiveInteger `xor:"action" placeholder:"EPOCH" help:"Repeat this epoch's lost writes once, except those that would overwrite a newer one."`
	Scope        string          `help:"With --resubmit: a scope that implies majority (default: majority)."`
	Acknowledge  positiveInteger `xor:"action" placeholder:"EPOCH" help:"End the warning in 'status' about this epoch's losses. They stay listed, but can no longer be resubmitted. They warn again, and can be resubmitted, if a node or a router reports its writes later."`
	DeleteWrites bool            `help:"With --acknowledge: also delete the list of --writes."`
	ClientFlags
}

// Validate implements kong's hook.
func (c *LossesCommand) Validate() error {
	switch {
	case c.Scope != "" && c.Resubmit == 0:
		return errors.New("--scope needs --resubmit")
	case c.DeleteWrites && c.Acknowledge == 0:
		return errors.New("--delete-writes needs --acknowledge")
	}
	return nil
}

// Run implements the command.
func (c *LossesCommand) Run(ctx context.Context, s *session) error {
	switch {
	case c.DeleteWrites:
		return printWith(s.PrintCatalogChange)(s.DeleteLostWrites(ctx, uint64(c.Acknowledge)))
	case c.Acknowledge != 0:
		return acknowledgeLosses(ctx, s, uint64(c.Acknowledge))
	case c.Resubmit != 0:
		results, err := s.ResubmitLostWrites(ctx, uint64(c.Resubmit), c.Scope)
		if err != nil && len(results) == 0 {
			return err
		}
		return errors.Join(s.PrintResubmission(results), err)
	case c.Writes:
		return printWith(s.PrintLostWrites)(listLostWrites(ctx, s))
	default:
		return printWith(s.PrintLosses)(s.ListLosses(ctx))
	}
}

func acknowledgeLosses(ctx context.Context, s *session, epoch uint64) error {
	if err := printWith(s.PrintCatalogChange)(s.AcknowledgeLosses(ctx, epoch)); err != nil {
		return err
	}
	// The acknowledgement has committed, so a failure of this query only omits the note.
	list, _ := s.ListLostWrites(ctx, epoch)
	if slices.ContainsFunc(list.Gaps, func(gap string) bool { return strings.HasSuffix(gap, lostlist.UnreportedGapSuffix) }) {
		s.PrintUnreportedLossNote(epoch)
	}
	return nil
}

func listLostWrites(ctx context.Context, s *session) ([]client.LostWrites, error) {
	losses, err := s.ListLosses(ctx)
	if err != nil {
		return nil, err
	}
	lists := []client.LostWrites{}
	for _, loss := range losses {
		if slices.ContainsFunc(lists, func(list client.LostWrites) bool { return list.Epoch == loss.Epoch }) {
			continue
		}
		list, err := s.ListLostWrites(ctx, loss.Epoch)
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}
