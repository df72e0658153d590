package metadata

import (
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// DescribeWait explains a nonzero result of Node.GetAwaited to an operator.
func (r Membership) DescribeWait(awaited api.NodeSet) string {
	var names []string
	for _, member := range r.Members {
		if awaited.Contains(member.ID) {
			names = append(names, member.Name)
		}
	}
	cause := "the other nodes cannot prove that a restarted node has kept all that it confirmed"
	if added := r.FindUnconfirmedAddition(); added != nil {
		cause = fmt.Sprintf("%s gets its vote only once every voter has stored its addition, or %s", added.Name, cause)
	}
	return fmt.Sprintf("waiting for %s: %s. Restart or reconnect an awaited node, or run `quorate node declare-lost NODE` "+
		"for each one that will not return", strings.Join(names, ","), cause)
}
