package faultsuite

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/verify/historycheck"
)

// documentKinds joins requestKinds if the cluster has version 5 at the start.
var documentKinds = []historycheck.Kind{historycheck.Patch, historycheck.Patch, historycheck.Patch, historycheck.PutIf}

// Every shadow is large enough to be compressed, and one in largeShadowInterval is edited by a worker.
const shadowPaddingBytes, largeShadowPaddingBytes, largeShadowInterval = 100, 20 << 10, 256

// formatShadow returns the document that write id puts.
func formatShadow(id uint64) string {
	paddingBytes := shadowPaddingBytes
	if id%largeShadowInterval == 0 {
		paddingBytes = largeShadowPaddingBytes
	}
	return fmt.Sprintf(`{"id":%d,"previous":0,"count":0,"padding":"%s"}`, id, strings.Repeat(".", paddingBytes))
}

func formatShadowPatch(id uint64) string {
	return fmt.Sprintf(`[{"op":"copy","from":"/id","path":"/previous"},{"op":"replace","path":"/id","value":%d},`+
		`{"op":"increment","path":"/count","value":1}]`, id)
}

var patchedShadowCondition = []string{"IF", "/count", "GT", "0"}

type documentFields struct{ ID, Previous, Count uint64 }

func (d replyDecoder) decodeDocument(value []byte) (fields documentFields) {
	d.requireValid(json.Unmarshal(value, &fields) == nil && fields.ID != 0)
	return fields
}

func (d replyDecoder) decodeShadow(value []byte) {
	shadow := d.decodeDocument(value)
	d.record.ShadowID, d.record.ShadowPatches = shadow.ID, historycheck.ShadowPatches{PreviousID: shadow.Previous, Count: shadow.Count}
}

// decodeConflictReason takes the text of an error reply.
func (d replyDecoder) decodeConflictReason(text string) {
	if d.record.Result == historycheck.Conflict {
		d.setFlag(historycheck.AbsentRow, strings.Contains(text, " reason=absent "))
		d.setFlag(historycheck.FalseCondition, strings.Contains(text, " reason=field "))
	}
}
