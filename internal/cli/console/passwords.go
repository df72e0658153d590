package console

import (
	"fmt"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

func addOldPasswords(r report, users []client.User) {
	hasTable := false
	for _, user := range users {
		if user.OldPassword == nil {
			continue
		}
		if !hasTable {
			r.addTable("USER", "OLD PASSWORD")
			hasTable = true
		}
		r.addRow(user.Name, describePasswordUse(user.OldPassword))
	}
}

func describePasswordUse(use *client.PasswordUse) (text string) {
	switch {
	case use.ConnectionCount > 0:
		text = fmt.Sprintf("in use: %d connections of clients or routers at %s", use.ConnectionCount,
			strings.Join(use.Addresses, ","))
	case use.InUse:
		text = fmt.Sprintf("in use: last used %ds ago", *use.IdleSeconds)
	case use.IdleSeconds != nil:
		text = fmt.Sprintf("unused for %v", time.Duration(*use.IdleSeconds)*time.Second)
	default:
		text = "unused since the nodes started"
	}
	if len(use.UnknownNodes) > 0 {
		text += "; unknown on " + strings.Join(use.UnknownNodes, ",") + ", which did not answer"
	}
	return text
}
