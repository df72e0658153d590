package bench

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

// hasErrorCode tests the error of the attempt that reply answers.
func hasErrorCode(reply resp.Value, code api.Code) bool {
	return reply.Type == resp.TypeError && api.ParseAttemptError(reply.GetText()).Code == code
}

func parsePositionField(reply resp.Value, name string) (api.Position, error) {
	return api.ParsePosition(reply.GetField(name).GetText())
}

// applyReceipt records an acknowledged write. An error describes a wrong answer.
func (w *workload) applyReceipt(r *request, receipt resp.Value) (api.Position, error) {
	position, err := parsePositionField(receipt, "position")
	if err != nil || r.kind == kindPut || r.kind == kindTrack {
		return position, err
	}
	if !r.version.Less(position) {
		return position, fmt.Errorf("position %v does not follow the IFVERSION %v", position, r.version)
	}
	own := w.findBooking(r.keyID)
	if own == nil || !own.version.Less(position) {
		return position, nil
	}
	if r.kind != kindPatch && r.version.Less(own.version) {
		return position, fmt.Errorf("IFVERSION %v succeeded at %v, after version %v", r.version, position, own.version)
	}
	own.version = position
	return position, nil
}

// applyConflict records a CONFLICT reply to r, and returns an error if no other write can have caused it. A new
// booking's key is unique and capacity never runs out, so only updates can conflict.
func (w *workload) applyConflict(r *request, reply resp.Value) error {
	if r.kind == kindPatch {
		return w.checkPatchConflict(r, reply)
	}
	own := w.findBooking(r.keyID)
	if r.kind == kindCancel && own != nil {
		own.hasCancelConflict = true
	}
	if (r.kind == kindAmendWrite || r.kind == kindCancel) && (own == nil || own.updateCount > 1) {
		return nil
	}
	return fmt.Errorf("no competing write explains %q", reply.Bytes)
}

// applyRead checks the reply to a read, and turns a kindAmendRead into its kindAmendWrite. An error
// describes a wrong answer.
func (w *workload) applyRead(r *request, reply resp.Value) error {
	own := w.findBooking(r.keyID)
	linearizable := reply.GetField("in_doubt").Integer == 0
	if value := reply.GetField("value"); value.Type != resp.TypeNull {
		version, err := parsePositionField(reply, "version")
		if err != nil {
			return err
		}
		if linearizable && version.Less(r.version) {
			return fmt.Errorf("GET returned version %v after version %v was acknowledged", version, r.version)
		}
		stored, ok := parseReservation(value.Bytes)
		if !ok || (own != nil && stored != own.reservation) {
			return fmt.Errorf("GET returned a value that was not written: %.40q", value.Bytes)
		}
		r.version = version
		r.document.reservation = stored
	} else if linearizable && (r.keyID < uint64(w.settings.KeyCount) || (own != nil && !own.cancelSent)) {
		return errors.New("GET returned null for a booking that was not cancelled")
	}
	// If the booking was cancelled meanwhile, the write names the last known version and conflicts.
	if r.kind == kindAmendRead {
		r.kind = kindAmendWrite
		if own != nil {
			own.updateCount++
		}
	}
	return nil
}
