package txn

import (
	"encoding/binary"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

// Requests and the lists of lost writes name a user, and several users may have had that name in turn. The key of a
// request therefore has its user's salt, and a listed write belongs to the user that existed at its position.

var (
	errOwnerChanged = api.Errorf(api.CodeRefused, "the user of the request ID was created while the request was in progress")
	errFormerOwner  = api.Errorf(api.CodeErr, "the user of the lost write was dropped, and its name belongs to another")
)

// deriveSaltedKey returns the key of request, whose ID belongs to owner. A salt of 0 leaves api.Request.DeriveKey.
func deriveSaltedKey(request *api.Request, owner metadata.UserIdentity) api.RequestID {
	key := request.DeriveKey()
	binary.LittleEndian.PutUint64(key[:], binary.LittleEndian.Uint64(key[:])^owner.KeySalt)
	return key
}

// checkOwner returns an error if r has been planned for another user than the one that has its name in c.
func (r *prefetchedRequest) checkOwner(c *catalog) *api.Error {
	switch {
	case r.ID == (api.RequestID{}):
	case c != r.batch.catalog && c.state.FindUserIdentity(r.GetIDOwner()) != r.owner:
		return errOwnerChanged
	case r.findResubmittedTable(c) != 0 && r.owner.Follows(r.Since):
		return errFormerOwner
	}
	return nil
}

// isOfFormerOwner reports whether value, an ID row or a resubmission row of table, lists a write of a user that
// preceded owner.
func (c *catalog) isOfFormerOwner(table api.TableID, value []byte, owner metadata.UserIdentity) bool {
	index, isValid := lostwrite.DecodeLostIndex(value)
	return isValid && owner.Follows(api.Position{Epoch: c.lostWriteEpochs[table], Index: index})
}
