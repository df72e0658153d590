package cluster_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

var randomOutageCount = flag.Int("plan-outages", 1,
	"the number of random outages that TestPlanAgreesWithTheOutage adds")

func TestPlanAgreesWithTheOutage(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	// The table gets no grant, so no fence hides what a scope does.
	_, err := f.Admin.CreateTable(t.Context(), client.TableSettings{
		Name: "probes", GrantThreshold: new(client.Duration(time.Minute)),
	})
	require.NoError(t, err)
	_, err = f.Admin.CreateScope(t.Context(), "each_group",
		"MAJORITY FOR EACH GROUP IN CLUSTER DEGRADE ON (timeout=20ms) TO ALL (b) DEGRADE ON (timeout=20ms) TO ANY 2 (a, c)")
	require.NoError(t, err)
	members := f.cluster.GetManifest().Nodes
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 3 + *randomOutageCount {
		leader := f.waitUntilHealthy()
		group := f.getNode(leader).Group
		var down []string
		switch index {
		case 0:
			down = []string{group, "w1"}
		case 1:
			down = slices.DeleteFunc([]string{group + "1", group + "2", group + "3"}, func(name string) bool {
				return name == leader
			})
		case 2:
			down = []string{"a1", "b", "w1"}
		default:
			for _, member := range random.Perm(len(members))[:1+random.IntN(5)] {
				down = append(down, members[member].Name)
			}
		}
		f.checkPlan(down)
	}
	f.checkHistory()
}

func (f *fixture) checkPlan(down []string) {
	var plan client.Plan
	f.waitUntil("no node is behind, and no table is fenced", func() (isHealthy bool) {
		var err error
		plan, err = f.Admin.PlanOutage(f.t.Context(), down...)
		isFenced := func(fence client.PossibleFence) bool { return fence.Cause == api.FenceExists }
		return err == nil && len(plan.Unavailable) == 0 && !slices.ContainsFunc(plan.Fences, isFenced)
	})
	f.injectFault("kill", plan.Down...)
	survivor := f.connectClient(
		f.findNode(func(node devcluster.Node) bool { return !slices.Contains(plan.Down, node.Name) }).Name)
	var status client.Status
	var differences []string
	// Any write fails during a failover, so the predicted receipts must come with the predicted refusals.
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		differences = f.compareScopes(survivor, plan)
		var err error
		if status, err = survivor.GetStatus(f.t.Context()); err == nil && len(differences) == 0 {
			break
		}
		require.True(f.t, time.Now().Before(deadline), "%+v: %q, %v", plan, differences, err)
	}
	require.Equal(f.t, plan.HasLeader, status.Leader != "")
	var fenced []string
	for _, fence := range status.Fences {
		fenced = append(fenced, fence.Tables...)
	}
	var predicted []string
	for _, fence := range plan.Fences {
		predicted = append(predicted, fence.Table+":"+fence.Cause)
	}
	for _, table := range fenced {
		require.Contains(f.t, strings.Join(predicted, " "), table+":")
	}
	f.t.Logf("down %v: leader %q of %v, fenced %v of %v", plan.Down, status.Leader, plan.Leaders, fenced, predicted)
	f.injectFault("start", plan.Down...)
}

// compareScopes sends one write in each scope, and describes the results that plan has not predicted.
func (f *fixture) compareScopes(gateway *client.Client, plan client.Plan) []string {
	differences := make([]string, len(plan.Scopes))
	var writes sync.WaitGroup
	for index, predicted := range plan.Scopes {
		writes.Go(func() {
			receipt, err := f.putKey(gateway, "probes", predicted.Name, predicted.Name)
			observed := client.ScopeEffect{Name: predicted.Name, Effect: api.EffectNone, Rule: receipt.Rule}
			if err != nil {
				observed.Effect = api.EffectRefused
				observed.Rule = predicted.Rule
			} else if receipt.Degraded {
				observed.Effect = api.EffectDegraded
			}
			isBetter := predicted.DependsOnLeader && err == nil
			isWorstCase := observed.Effect == predicted.Effect && observed.Rule == predicted.Rule
			if (!isBetter && !isWorstCase) || (err == nil && !slices.Contains(plan.Leaders, receipt.Leader)) {
				differences[index] = fmt.Sprintf("%+v under %q, %v", observed, receipt.Leader, err)
			}
		})
	}
	writes.Wait()
	return slices.DeleteFunc(differences, func(difference string) bool { return difference == "" })
}
