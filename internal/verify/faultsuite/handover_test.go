package faultsuite

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAHandoverForAFloorIsACause(t *testing.T) {
	const (
		elected   = `msg="write leader elected" epoch=3 leader=a2` + "\n"
		floors    = `msg="another node should lead" candidates=b1 reason=floors` + "\n"
		slow      = `msg="another node should lead" candidates=b1 reason=slow` + "\n"
		handover  = `msg="resigned as write leader" epoch=3 reason=handover` + "\n"
		leaseLost = `msg="resigned as write leader" epoch=3 reason=lease_lost` + "\n"
		asJSON    = `{"msg":"another node should lead","reason":"floors"}` + "\n" +
			`{"msg":"resigned as write leader","epoch":3,"reason":"handover"}`
	)
	for log, expected := range map[string]bool{
		elected + floors + handover:        true,
		asJSON:                             true,
		elected + floors:                   false,
		elected + floors + leaseLost:       false,
		elected + floors + slow + handover: false,
		floors + elected + handover:        false,
	} {
		assert.Equal(t, expected, hasFloorHandover(log, 3), log)
		assert.False(t, hasFloorHandover(log, 4), log)
	}
}
