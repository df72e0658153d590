package forward

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/flow/overload"
)

// A reply batch's credits are encoded as follows.
//
//	credits = present [ service_microseconds new_user_rate user_count ( user spare_rate )... ]
const minUserCreditBytes = 2

// estimateCreditsSize includes ReplyBatch.Settled.
func estimateCreditsSize(credits *overload.Credits) int {
	size := 5 * binary.MaxVarintLen64
	if credits != nil {
		for _, credit := range credits.Users {
			size += len(credit.User) + binary.MaxVarintLen64
		}
	}
	return size
}

func appendCredits(buffer []byte, credits *overload.Credits) []byte {
	buffer = wire.AppendBool(buffer, credits != nil)
	if credits == nil {
		return buffer
	}
	buffer = wire.AppendUint(buffer, uint64(credits.ServiceTime.Microseconds()))
	buffer = wire.AppendUint(buffer, uint64(credits.BatchInterval.Microseconds()))
	buffer = wire.AppendUint(wire.AppendUint(buffer, credits.NewUserRate), uint64(len(credits.Users)))
	for _, credit := range credits.Users {
		buffer = wire.AppendUint(wire.AppendBytes(buffer, credit.User), credit.SpareRate)
	}
	return buffer
}

func readCredits(reader *wire.Reader) *overload.Credits {
	if !reader.Bool() {
		return nil
	}
	readAmount := func() uint64 { return min(reader.Uint(), math.MaxUint32) }
	readDuration := func() time.Duration { return time.Duration(readAmount()) * time.Microsecond }
	credits := &overload.Credits{ServiceTime: readDuration(), BatchInterval: readDuration(), NewUserRate: readAmount()}
	for range reader.Count(minUserCreditBytes) {
		credits.Users = append(credits.Users, overload.UserCredit{User: string(reader.Bytes()), SpareRate: readAmount()})
	}
	slices.SortFunc(credits.Users, overload.CompareUsers) // A leader of release 0.4.0 sends them in any order.
	return credits
}
