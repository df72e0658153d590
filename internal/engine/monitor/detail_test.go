package monitor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
)

func TestDegradeEventDoesNotContradictItsFigures(t *testing.T) {
	tr := newHealthyTrace(t, strictText)
	degrade := decision{step: 1, reason: api.ReasonMonitor, node: faultyNode}
	assert.Regexp(t, "^it was late.*now the predicted wait", tr.monitor.describeChange(0, tr.state, degrade).Detail)

	tr.advanceTime(time.Second, tr.pauseNodes(1<<faultyNode, 2*time.Second))
	assert.Regexp(t, "^predicted wait", tr.events[0].Detail)
}
