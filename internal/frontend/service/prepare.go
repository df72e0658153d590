package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A silent resend without an ID would add twice, or conflict with its own first attempt.
var errMissingID = errors.New("a write with a condition, ADD or PATCH needs an ID, because client libraries resend silently: " +
	"add ID <unique request ID>, such as a new UUID, at the end of the command or directly after TXN")

// Input describes how a call has reached this process.
type Input struct {
	// ReadAt is the time at which the protocol read the request.
	ReadAt host.Time
	// Delay is how long the request had waited in its socket by then, if the protocol knows.
	Delay time.Duration
	// HasWaited says that the connection's reader has blocked since its socket was last empty.
	HasWaited bool
	// BeforeWait, unless it is nil, runs before PrepareCall blocks.
	BeforeWait func()
	// MayOverwriteValues lets PrepareCall compress the request's values in place. They must then not overlap, and the
	// protocol must not use them again.
	MayOverwriteValues bool
}

// PrepareCall makes a client's parsed call ready for SubmitCalls, or returns the reply that rejects it. The caller has
// set Request, IDText, BufferBytes and Session. Each operation's value is replaced with its stored form.
// PrepareCall blocks only to review a denial. After a success, the call's Done must call admission.ReleaseCall.
func (a *Access) PrepareCall(ctx context.Context, call *gateway.Call, admission *Admission, input Input) error {
	call.Address = a.Address
	err := a.prepareRequest(&call.Request, call.IDText)
	if HasCode(err, api.CodeNoPerm) {
		if input.BeforeWait != nil {
			input.BeforeWait()
		}
		input.HasWaited = true
		// The calls of one read have the same ReadAt, and so share one confirmation.
		err = a.ReviewDenial(ctx, input.ReadAt, err, func() error { return a.prepareRequest(&call.Request, call.IDText) })
	}
	if err != nil {
		a.service.AuditRequest(a.newAuditRecord(""), &call.Request, err)
		return explainToResender(&call.Request, call.IDText, err)
	}
	admittedAt := input.ReadAt - input.Delay
	if input.HasWaited {
		admittedAt = a.service.ReadClock() // A pause is no part of the call's age.
	}
	admission.admitCall(&a.service.overload, call, admittedAt)
	a.service.compressCall(call, input)
	return nil
}

// prepareRequest validates and authorizes a client's request, and completes its identity. The values must not be
// compressed yet.
func (a Access) prepareRequest(request *api.Request, idText []byte) error {
	namesRequest := request.Kind == api.KindOutcome || request.Kind == api.KindCancel
	if len(idText) > api.MaxRequestIDBytes || (len(idText) == 0 && namesRequest) {
		return fmt.Errorf("request ID has %d bytes; the limit is 1 to %d", len(idText), api.MaxRequestIDBytes)
	}
	if err := CheckOperations(request.Operations, len(idText) > 0); err != nil {
		return err
	}
	if err := auth.AuthorizeRequest(a.state, a.identity.Name, request); err != nil {
		return err
	}
	if err := request.Validate(); err != nil {
		return err
	}
	if err := checkDocumentSyntax(request); err != nil {
		return err
	}
	request.User = a.identity.Name
	request.Credential = a.identity.GetCredential()
	if request.Kind == api.KindWrite {
		request.Fingerprint = api.ComputeFingerprint(request.Operations)
	}
	if request.IsRenewal() {
		// A leader that has restarted can then renew a snapshot that this node still serves.
		request.SetHeldUntil(a.service.backend.GetSnapshotExpiry(request.Snapshot.ID))
	}
	return nil
}

// CheckOperations applies the rules for a client's operations that api.Request.Validate does not.
func CheckOperations(operations []api.Operation, hasID bool) error {
	for i := range operations {
		switch operation := &operations[i]; {
		case operation.GetOperands() == api.CounterOperands && operation.Min > operation.Max:
			return fmt.Errorf("MIN %d exceeds MAX %d", operation.Min, operation.Max)
		case !operation.WritesKey() && !operation.ReadsKey():
			return errors.New("CHECK needs IFABSENT, IFEXISTS or IFVERSION, or an IF")
		case operation.ReadsKey() && !hasID:
			return errMissingID
		}
	}
	return nil
}

// ConvertSince returns the Request.Since for a position that a client gave. The zero value of that field means
// no bound, but a client's 0:0 precedes every entry, as any position of epoch 0 does.
func ConvertSince(position api.Position) api.Position {
	if position == (api.Position{}) {
		return api.Position{Index: 1}
	}
	return position
}
