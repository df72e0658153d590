package console

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
)

// PrintBackup describes a finished backup.
func (c *Console) PrintBackup(manifest *backup.Manifest) error {
	state, checkpoint := manifest.State, &manifest.Checkpoint
	for _, fence := range state.Fences {
		c.printNote("Warning: tables %v are fenced. The backup may lack their acknowledged writes after %d:%d.",
			state.GetTableNames(fence.GetTables()), fence.Epoch, fence.AfterIndex)
	}
	result := map[string]any{"position": checkpoint.Applied, "bytes": checkpoint.GetSize(), "fence_count": len(state.Fences)}
	if suspended := manifest.Suspended; suspended != nil {
		result["suspended_count"] = suspended.Count
		if suspended.Count > 0 {
			c.printNote("Note: the backup lacks %d writes to %v that were still waiting for their scope.",
				suspended.Count, state.GetTableNames(suspended.ListTables()))
		}
	}
	return c.printResult(result, func(r report) {
		r.addLine("Backed up %d tables at position %s: %d bytes.", len(state.Tables), checkpoint.Applied, checkpoint.GetSize())
	})
}

// PrintRecovery describes what a new cluster holds or, unless isCreated, what it would hold.
func (c *Console) PrintRecovery(result *backup.Result, source string, isCreated bool) error {
	state, losses := result.State, []map[string]any{}
	for _, loss := range result.Losses {
		tables := state.GetTableNames(loss.Tables)
		described := map[string]any{"epoch": loss.Epoch, "after_index": loss.AfterIndex, "tables": tables}
		if loss.LastIndex != 0 {
			described["last_index"] = loss.LastIndex
		}
		losses = append(losses, described)
	}
	fields := map[string]any{"created": isCreated, "source": source, "position": result.Position, "losses": losses}
	if isCreated {
		fields["cluster_id"], fields["row_count"], fields["merged_count"] = state.ClusterID, result.RowCount, result.MergedCount
		if err := state.CheckTableRules(); err != nil {
			c.printNote("Warning: %v. Change it with 'quorate table alter' once the cluster runs.", err)
		}
	}
	return c.printResult(fields, func(r report) {
		r.addLine("The data of %s reaches position %s.", source, result.Position)
		for _, loss := range result.Losses {
			tables, after := state.GetTableNames(loss.Tables), api.Position{Epoch: loss.Epoch, Index: loss.AfterIndex}
			if loss.LastIndex == 0 {
				r.addLine("Lost, if there were any: writes to %v in epoch %d after %s.", tables, loss.Epoch, after)
			} else {
				r.addLine("Lost: writes to %v after %s and up to index %d that were still waiting for their scope.",
					tables, after, loss.LastIndex)
			}
		}
		r.addLine("Lost, if there were any: writes and catalog changes of later epochs.")
		if !isCreated {
			r.addLine("No cluster was created. To create one, add --yes, --config, --node and --data-dir.")
			return
		}
		r.addLine("Created cluster %s with %d rows, after merging %d orphaned writes.", state.ClusterID, result.RowCount, result.MergedCount)
		r.addLine("The other nodes start with empty data directories and rebuild from this one; 'quorate init' is not needed.")
	})
}
