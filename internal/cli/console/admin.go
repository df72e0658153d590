package console

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// PrintCatalogChange confirms a committed change.
func (c *Console) PrintCatalogChange(change client.CatalogChange) error {
	return c.printResult(change, func(r report) {
		if change.LeaderApplied {
			r.addLine("OK")
		} else {
			r.addLine("OK: the change is committed, but no write leader has confirmed it yet.")
		}
	})
}

// PrintUnreportedLossNote follows the acknowledgement of a loss of epoch whose list awaits a report.
func (c *Console) PrintUnreportedLossNote(epoch uint64) {
	c.printNote("'quorate losses --writes' names a node or a router that has not reported, so the tables keep their delete "+
		"markers for its report. Once you know that it has ended, run 'quorate losses --acknowledge %d --delete-writes'.", epoch)
}

// PrintTables prints the results of client.Client.ListTables and EstimateTableSizes. sizes may lack any table.
func (c *Console) PrintTables(settings []client.TableSettings, sizes []client.TableSize) error {
	type sizedTable struct {
		client.TableSettings
		RowCount  *uint64 `json:"estimated_rows,omitempty"`
		ByteCount *uint64 `json:"estimated_bytes,omitempty"`
	}
	tables := make([]sizedTable, len(settings))
	for i, table := range settings {
		tables[i].TableSettings = table
		if index := slices.IndexFunc(sizes, func(size client.TableSize) bool { return size.Name == table.Name }); index >= 0 {
			tables[i].RowCount, tables[i].ByteCount = &sizes[index].RowCount, &sizes[index].ByteCount
		}
	}
	return c.printResult(tables, func(r report) {
		r.addRow("TABLE", "DEFAULT SCOPE", "MINIMUM RULE", "GRANT THRESHOLD", "WRITE WHILE FENCED", "DICTIONARY",
			"DECLARE LOST AFTER", "ROWS (EST.)", "BYTES (EST.)")
		for _, table := range tables {
			rowText, byteText := "-", "-"
			if table.RowCount != nil {
				rowText, byteText = humanize.Comma(int64(*table.RowCount)), humanize.IBytes(*table.ByteCount)
			}
			r.addRow(table.Name, *table.DefaultScope, cmp.Or(*table.MinimumRule, "-"), *table.GrantThreshold,
				*table.WriteWhileFenced,
				*cmp.Or(table.Dictionary, new("-")), formatTimeout(table.DeclareLostAfter), rowText, byteText)
		}
	})
}

// PrintMissingSizes explains why PrintTables has no estimates.
func (c *Console) PrintMissingSizes(err error) { c.printNote("The sizes are unknown: %.200v", err) }

func formatTimeout(timeout *client.Duration) string {
	if timeout == nil || *timeout == 0 {
		return "off"
	}
	return timeout.String()
}

// PrintScopes prints the named scopes.
func (c *Console) PrintScopes(scopes []client.ScopeDefinition) error {
	return c.printResult(scopes, func(r report) {
		r.addRow("SCOPE", "OPERATOR STEP", "DEFINITION")
		for _, scope := range scopes {
			var step any = "-"
			if scope.OperatorStep != 0 {
				step = scope.OperatorStep
			}
			r.addRow(scope.Name, step, scope.Text)
		}
	})
}

// PrintExplanation prints what a scope guarantees.
func (c *Console) PrintExplanation(explanation client.ScopeExplanation) error {
	return c.printResult(explanation, func(r report) {
		for line := range strings.Lines(explanation.FormatText()) {
			r.addRow(strings.TrimSuffix(line, "\n"))
		}
	})
}

// PrintUsers prints the users and their rights.
func (c *Console) PrintUsers(users []client.User) error {
	return c.printResult(users, func(r report) {
		r.addRow("USER", "RIGHTS")
		for _, user := range users {
			var rights []string
			for _, table := range slices.Sorted(maps.Keys(user.Rights)) {
				rights = append(rights, table+"="+user.Rights[table])
			}
			r.addRow(user.Name, rights)
		}
		addOldPasswords(r, users)
	})
}

// PrintLossDeclaration prints what may be lost, and fails if that still needs confirmation. losses holds the
// records that the declaration has caused so far.
func (c *Console) PrintLossDeclaration(declaration client.LossDeclaration, losses []client.Loss) error {
	result := struct {
		client.LossDeclaration
		Losses []client.Loss `json:"losses,omitempty"`
	}{declaration, losses}
	err := c.printResult(result, func(r report) {
		if declaration.Awaited {
			r.addLine("The cluster is waiting for this node. Without it, confirmed writes are lost only if the disk of " +
				"a restarted node was also damaged or replaced by an image. If this node returns, it is rebuilt.")
		} else if len(declaration.Fences) == 0 {
			r.addLine("Nothing awaits this node, so nothing was declared lost.")
		}
		for _, fence := range declaration.Fences {
			r.addLine("May be lost: %s", describeFence(fence))
			for _, grant := range fence.Grants {
				r.addLine("  rule %s on nodes %s, tables %s", grant.Rule, strings.Join(grant.Eligible, ","),
					strings.Join(grant.Tables, ","))
			}
		}
		if declaration.Declared && len(declaration.Fences) == 0 {
			r.addLine("Declared lost.")
		} else if len(losses) > 0 {
			r.addLine("Declared lost. `quorate losses` lists the lost writes.")
		} else if declaration.Declared {
			r.addLine("Declared lost. Once no node is awaited, the fence lifts and `quorate losses` lists the lost writes, " +
				"and any that have committed without a decision.")
		}
		addUndecided(r, losses)
	})
	if err == nil && !declaration.Declared && (declaration.Awaited || len(declaration.Fences) > 0) {
		return errors.New("nothing was changed: repeat with --yes to give these writes up permanently")
	}
	return err
}

// PrintLeadership prints the result of a switchover.
func (c *Console) PrintLeadership(leadership client.Leadership) error {
	return c.printResult(leadership, func(r report) {
		r.addLine("%s is the write leader of epoch %d.", leadership.Leader, leadership.Epoch)
	})
}

// PrintVerifyProgress names the replicas that have no digest yet.
func (c *Console) PrintVerifyProgress(verification client.Verification) {
	var names []string
	for _, node := range verification.Nodes {
		if node.State == api.DigestPending {
			names = append(names, fmt.Sprintf("%s (%d%%)", node.Name, node.ProgressPercent))
		}
	}
	c.printNote("Waiting for %s to reach %v and hash the rows.", strings.Join(names, ", "), verification.Position)
}

// PrintVerifyCancellation prints which replicas have ended their digests.
func (c *Console) PrintVerifyCancellation(verification client.Verification) error {
	return c.printResult(verification, func(r report) {
		r.addTable("NODE", "STATE")
		for _, node := range verification.Nodes {
			r.addRow(node.Name, node.State)
		}
	})
}

// PrintVerification prints each replica's digest, and fails unless all of them are present and equal.
func (c *Console) PrintVerification(verification client.Verification) error {
	err := c.printResult(verification, func(r report) {
		r.addLine("Replicas at %v: %s", verification.Position, verification.Result)
		r.addTable("NODE", "ROWS", "DIGEST")
		for _, node := range verification.Nodes {
			if node.State == api.DigestReady {
				r.addRow(node.Name, node.RowCount, node.Hash)
			} else {
				r.addRow(node.Name, "-", strings.TrimSuffix(node.State+": "+node.Error, ": "))
			}
		}
		addIndexChecks(r, verification.Nodes)
	})
	switch {
	case err != nil || verification.Result == api.VerifyIdentical:
		return err
	case verification.Result == api.VerifyDifferent:
		return errors.New("the replicas differ")
	case verification.Result == api.VerifyIndexMismatch:
		return errors.New("an index differs from its table: drop it, and create it again")
	case verification.Result == api.VerifyCancelled:
		return errors.New("the comparison was cancelled")
	default:
		return errors.New("some replicas could not be compared; the others are identical")
	}
}
