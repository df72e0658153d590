package faultsuite

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

// retryUntilSuccess returns the last error of attempt if it does not succeed within RecoveryTimeout.
func (r *Run) retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(r.options.RecoveryTimeout); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no recovery within %v: %w", r.options.RecoveryTimeout, err)
		}
		if !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// WaitForStatus polls the cluster's status until check accepts it.
func (r *Run) WaitForStatus(ctx context.Context, check func(*client.Status) error) (status client.Status, err error) {
	err = r.retryUntilSuccess(ctx, func() error {
		if status, err = r.Admin.GetStatus(ctx); err != nil {
			return err
		}
		return check(&status)
	})
	return status, err
}

// WaitUntilHealthy waits until there is a leader and no fence, and every node has applied what was logged
// when that first held.
func (r *Run) WaitUntilHealthy(ctx context.Context) (client.Status, error) {
	return r.waitUntilRepaired(ctx, nil)
}

// waitUntilRepaired is WaitUntilHealthy, and declares each of destroyedNodes lost when a fence awaits it.
func (r *Run) waitUntilRepaired(ctx context.Context, destroyedNodes []string) (client.Status, error) {
	var target api.Position
	start := r.getElapsed()
	return r.WaitForStatus(ctx, func(status *client.Status) error {
		if err := r.declareAwaitedNodes(ctx, status.Fences, destroyedNodes); err != nil {
			return err
		}
		if status.Leader == "" || len(status.Fences) > 0 {
			return fmt.Errorf("leader %q, fences %+v, warnings %q", status.Leader, status.Fences, status.Warnings)
		}
		if target.Epoch != status.Epoch {
			target = api.Position{Epoch: status.Epoch, Index: status.LastIndex + 1}
		}
		downCount := 0
		for _, node := range status.Nodes {
			isCurrent := (node.State == "leader" || node.State == "streaming") && node.AppliedIndex >= target.Index
			if node.State == "unreachable" && downCount < r.options.MaxDownCount {
				downCount++
			} else if node.Membership != "" || (!isCurrent && node.State != "witness") {
				return fmt.Errorf("node %+v has not applied %v; warnings %q", node, target, status.Warnings)
			}
		}
		r.replicatedUntil = start
		return nil
	})
}

func (r *Run) declareAwaitedNodes(ctx context.Context, fences []client.FenceStatus, names []string) error {
	for _, name := range names {
		isAwaited := slices.ContainsFunc(fences, func(fence client.FenceStatus) bool {
			return slices.Contains(fence.Awaited, name)
		})
		if !isAwaited {
			continue
		}
		if _, err := r.DeclareLost(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// DeclareLost runs `quorate node declare-lost`, and records which losses that permits.
func (r *Run) DeclareLost(ctx context.Context, name string) (client.LossDeclaration, error) {
	// The declaration can take effect although its reply is lost, so the preview's fences count too.
	preview, err := r.Admin.PreviewLoss(ctx, name)
	if err != nil {
		return preview, err
	}
	declaration, err := r.Admin.DeclareLost(ctx, name)
	for _, fence := range slices.Concat(preview.Fences, declaration.Fences) {
		r.environment.DeclaredEpochs = append(r.environment.DeclaredEpochs, fence.Epoch)
	}
	return declaration, err
}
