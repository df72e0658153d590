package api

import "strings"

// ConnectionLimitText starts the message of a server that takes no further connection. Stock libraries recognize it
// only with CodeErr.
const ConnectionLimitText = "max number of clients reached"

// ConvertConnectionLimit returns the reply of such a server as what it is: a refusal that another node may not give.
// It returns any other error unchanged.
func (e *Error) ConvertConnectionLimit() *Error {
	if e.Code != CodeErr || !strings.HasPrefix(e.Message, ConnectionLimitText) {
		return e
	}
	return Errorf(CodeRefused, "%s", e.Message).WithReason(ErrorClosing)
}
