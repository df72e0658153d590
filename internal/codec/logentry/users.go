package logentry

import (
	"slices"

	"github.com/tervola/quorate/internal/base/wire"
)

// frameUsers lists the user names of one frame in the order of their first use. A frame holds each name once, so it
// needs no catalog to be read, and an entry costs one byte while the frame has under 128 users.
//
//	user = 0                        no user
//	     | number                   the frame's name with that number, counted from 1
//	     | next_number name:bytes   the first use of a name
type frameUsers []string

func (u frameUsers) appendUser(buffer []byte, name string) ([]byte, frameUsers) {
	if name == "" {
		return append(buffer, 0), u
	}
	if offset := slices.Index(u, name); offset >= 0 {
		return wire.AppendUint(buffer, uint64(offset+1)), u
	}
	buffer = wire.AppendUint(buffer, uint64(len(u)+1))
	return wire.AppendBytes(buffer, name), append(u, name)
}

// maxInternedUserCount bounds the names that a Decoder keeps from earlier frames.
const maxInternedUserCount = 1024

func (d *Decoder) readUser(reader *wire.Reader) string {
	number := reader.Uint()
	if number == uint64(len(d.users)+1) {
		d.users = append(d.users, d.internUser(reader.Bytes()))
	}
	if number > uint64(len(d.users)) {
		reader.Fail()
		return ""
	}
	if number == 0 {
		return ""
	}
	return d.users[number-1]
}

// internUser allocates only for a name that no recent frame had.
func (d *Decoder) internUser(encoded []byte) string {
	if name, isInterned := d.internedUsers[string(encoded)]; isInterned {
		return name
	}
	if d.internedUsers == nil || len(d.internedUsers) == maxInternedUserCount {
		d.internedUsers = map[string]string{}
	}
	name := string(encoded)
	d.internedUsers[name] = name
	return name
}
