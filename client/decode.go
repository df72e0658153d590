package client

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tervola/quorate/internal/codec/resp"
)

// decoder keeps the first defect of a reply.
type decoder struct{ err error }

func runAndDecode[Result any](
	ctx context.Context, c *Client, command *command, decode func(*decoder, resp.Value) Result,
) (zero Result, _ error) {
	reply, err := c.runCommand(ctx, command)
	if err != nil {
		return zero, err
	}
	return decodeReply(ctx, command, reply, decode)
}

func decodeReply[Result any](
	ctx context.Context, command *command, reply resp.Value, decode func(*decoder, resp.Value) Result,
) (zero Result, _ error) {
	var d decoder
	result := decode(&d, reply)
	if d.err != nil {
		invalid := &Error{Code: ErrInvalid, Message: "invalid reply: " + d.err.Error(), cause: d.err}
		return zero, newCallError(ctx, invalid, command, command.hasEffect)
	}
	return result, nil
}

// getField returns a field that must not be null.
func (d *decoder) getField(reply resp.Value, name string) resp.Value {
	field := reply.GetField(name)
	if field.Type == resp.TypeNull && d.err == nil {
		d.err = fmt.Errorf("field %q is missing", name)
	}
	return field
}

// decodePosition returns the zero Position for a null.
func (d *decoder) decodePosition(value resp.Value) (position Position) {
	if value.Type != resp.TypeNull {
		d.err = cmp.Or(d.err, position.UnmarshalText(value.Bytes))
	}
	return position
}

func decodeList[Element any](array resp.Value, decode func(resp.Value) Element) []Element {
	elements := make([]Element, len(array.Elements))
	for i, value := range array.Elements {
		elements[i] = decode(value)
	}
	return elements
}
