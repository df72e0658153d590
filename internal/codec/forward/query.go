package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// maxQueryBytes bounds an encoded api.Query without its index's name.
const maxQueryBytes = 4

func appendQuery(buffer []byte, request *api.Request) []byte {
	if request.Kind != api.KindQuery {
		return buffer
	}
	query := request.Query
	return wire.AppendBool(append(wire.AppendBytes(buffer, query.Index), query.FieldCount), query.OmitsRows())
}

func readQuery(reader *wire.Reader, request *api.Request) {
	if request.Kind == api.KindQuery {
		request.Query = &api.Query{Index: string(reader.Bytes()), FieldCount: reader.Byte(), IsCount: reader.Bool()}
	}
}
