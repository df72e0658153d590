package console

import (
	"time"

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
	result := map[string]any{
		"position": checkpoint.Applied, "bytes": checkpoint.GetSize(), "fence_count": len(state.Fences),
	}
	result["time"] = manifest.GetTime()
	if manifest.IsResumed {
		result["resumed"] = true
		c.printNote("Note: resumed an interrupted backup, which has the writes up to %s.", formatLogTime(manifest.GetTime()))
	}
	if manifest.Base != nil {
		result["base"] = manifest.Base.Name
	}
	if suspended := manifest.Suspended; suspended != nil {
		result["suspended_count"] = suspended.Count
		if suspended.Count > 0 {
			c.printNote("Note: the backup lacks %d writes to %v that were still waiting for their scope.",
				suspended.Count, state.GetTableNames(suspended.ListTables()))
		}
	}
	return c.printResult(result, func(r report) {
		r.addLine("Backed up %d tables at position %s: %d bytes.", len(state.ListClientTables()), checkpoint.Applied,
			checkpoint.GetSize())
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
		if loss.LastEpoch != 0 {
			described["last_epoch"] = loss.LastEpoch
		}
		losses = append(losses, described)
	}
	fields := map[string]any{"created": isCreated, "source": source, "position": result.Position, "losses": losses}
	if replay := result.Replay; replay != nil {
		fields["replay"] = replay
	}
	if warnings := result.ListWarnings(); len(warnings) > 0 {
		fields["warnings"] = warnings
		for _, warning := range warnings {
			c.printNote("Warning: %s.", warning)
		}
	}
	if result.LogTime.UnixMilli() > 0 {
		fields["log_time"] = formatLogTime(result.LogTime)
	}
	if isCreated {
		fields["cluster_id"], fields["merged_count"] = state.ClusterID, result.MergedCount
		if result.Join != nil {
			fields["join"] = result.Join
		} else {
			fields["row_count"] = result.RowCount
		}
		if len(result.Undecided) > 0 {
			fields["undecided"] = result.Undecided
		}
		if err := state.CheckTableRules(); err != nil {
			c.printNote("Warning: %v. Change it with 'quorate table alter' once the cluster runs.", err)
		}
	}
	return c.printResult(fields, func(r report) {
		r.addLine("The data of %s reaches position %s.", source, result.Position)
		if logTime, isKnown := fields["log_time"]; isKnown {
			r.addLine("That position was logged at %s.", logTime)
		}
		if replay := result.Replay; replay != nil {
			r.addLine("Replayed %d archived entries, up to %s.", replay.EntryCount, formatLogTime(replay.LogTime))
		}
		if len(result.Undecided) > 0 {
			r.addLine(undecidedHeading, len(result.Undecided))
		}
		for _, write := range result.Undecided {
			r.addLine("  %s %s", write.Position, write.FormatRows())
		}
		for _, loss := range result.Losses {
			tables, after := state.GetTableNames(loss.Tables), api.Position{Epoch: loss.Epoch, Index: loss.AfterIndex}
			switch {
			case loss.LastIndex == 0:
				r.addLine("Lost, if there were any: writes to %v in epoch %d after %s.", tables, loss.Epoch, after)
			case loss.IsPossible:
				r.addLine("Lost, if they were acknowledged: the writes to %v after %s and up to index %d that LOSSES includes.",
					tables, after, loss.LastIndex)
			default:
				r.addLine("Lost: writes to %v after %s and up to index %d that were still waiting for their scope.",
					tables, after, loss.LastIndex)
			}
		}
		r.addLine("Lost, if there were any: writes and catalog changes of later epochs.")
		if !isCreated {
			r.addLine("No cluster was created. To create one, add --yes, --config, --node and --data-dir.")
			r.addLine("To keep the survivors' stores instead, add --yes, --config and --in-place.")
			return
		}
		if result.Join != nil {
			r.addLine("Created cluster %s in place, after merging %d orphaned writes.", state.ClusterID, result.MergedCount)
			r.addLine("For each survivor that --from has not named, run: quorate recover --from DIRECTORY --join %v --yes",
				result.Join)
			r.addLine("Then start every node with the new configuration; 'quorate init' is not needed.")
			return
		}
		r.addLine("Created cluster %s with %d rows, after merging %d orphaned writes.", state.ClusterID, result.RowCount,
			result.MergedCount)
		r.addLine("The other nodes start with empty data directories and rebuild from this one; 'quorate init' is not needed.")
	})
}

// PrintJoin confirms that survivors belong to the cluster of token.
func (c *Console) PrintJoin(token backup.JoinToken) error {
	return c.printResult(map[string]any{"joined": true, "cluster_id": token.ClusterID}, func(r report) {
		r.addLine("The data now belongs to cluster %s. Start the node with the new configuration.", token.ClusterID)
	})
}

func formatLogTime(logTime time.Time) string { return logTime.UTC().Format("2006-01-02T15:04:05.000Z") }

// PrintBackupVerification describes an intact backup or archive.
func (c *Console) PrintBackupVerification(verification *backup.Verification) error {
	return c.printResult(verification, func(r report) {
		if summary := verification.Backup; summary != nil {
			r.addLine("The backup is intact. It is at position %s, %s.", summary.Position, formatLogTime(summary.Time))
		}
		switch extent := verification.Archive; {
		case extent == nil:
		case extent.SegmentCount == 0:
			r.addLine("The archive has nothing after position %s.", extent.After)
		case len(extent.CatalogGaps) > 0 || len(extent.MissingDictionaries) > 0:
			r.addLine("The archive has every entry from position %s to %s, %s.", extent.After, extent.Last,
				formatLogTime(extent.LastTime))
			for _, gap := range extent.CatalogGaps {
				r.addLine("Warning: it lacks the users, scopes and tables' settings from %s, %s, to %s, %s.", gap.First,
					formatLogTime(gap.FirstTime), gap.Last, formatLogTime(gap.LastTime))
			}
			for _, missing := range extent.MissingDictionaries {
				r.addLine("Warning: it lacks a dictionary that rows of table %q need from %s on. A restore omits that table.",
					missing.Table, missing.First)
			}
		default:
			r.addLine("The archive is intact from position %s to %s, %s.", extent.After, extent.Last,
				formatLogTime(extent.LastTime))
		}
	})
}

// PrintPruneResult lists the backups of a directory, and what became of each.
func (c *Console) PrintPruneResult(result *backup.PruneResult) error {
	return c.printResult(result, func(r report) {
		r.addRow("ACTION", "BACKUP", "TIME", "POSITION", "BYTES", "BASE")
		addRows := func(action string, backups []backup.Summary) {
			for _, b := range backups {
				r.addRow(action, b.Name, formatLogTime(b.Time), b.Position, b.Bytes, b.Base)
			}
		}
		addRows("delete", result.Deleted)
		addRows("keep", result.Kept)
		if len(result.Ignored) > 0 {
			r.addLine("Ignored, since they are links or no complete backups: %q.", result.Ignored)
		}
		if result.IsDryRun {
			r.addLine("Add --yes to delete %d backups and %d archive objects.", len(result.Deleted), result.ArchiveObjectCount)
		} else {
			r.addLine("Deleted %d backups and %d archive objects.", len(result.Deleted), result.ArchiveObjectCount)
		}
	})
}
