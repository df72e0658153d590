package cli

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/internal/base/units"
)

// listMappers replaces each of kong's decoders that can yield another value than the one written.
func listMappers() []kong.Option {
	mappers := []kong.Option{
		kong.KindMapper(reflect.String, newMapper("string", decodeString)),
		kong.KindMapper(reflect.Float64, newMapper("number", decodeFloat)),
		kong.TypeMapper(reflect.TypeFor[time.Duration](), newMapper("duration", decodeDuration)),
		kong.TypeMapper(reflect.TypeFor[map[string]string](), newMapper("KEY=VALUE", decodePairs)),
	}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		mappers = append(mappers, kong.KindMapper(kind, newMapper("integer", decodeInteger)))
	}
	return mappers
}

func newMapper(description string, decode func(text string, target reflect.Value) error) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		token, err := ctx.Scan.PopValue(description)
		if err != nil {
			return err
		}
		return decode(token.String(), target)
	}
}

// decodeString keeps the bytes of a key or value. The default mapper replaces invalid UTF-8.
func decodeString(text string, target reflect.Value) error {
	target.SetString(text)
	return nil
}

// decodeInteger reads base 10. The default mapper reads 010 as 8.
func decodeInteger(text string, target reflect.Value) error {
	bitCount := target.Type().Bits()
	if target.CanInt() {
		number, err := strconv.ParseInt(text, 10, bitCount)
		if err != nil {
			maximum := int64(^uint64(0) >> (65 - bitCount))
			return newIntegerError(text, err, -maximum-1, maximum)
		}
		target.SetInt(number)
		return nil
	}
	number, err := strconv.ParseUint(text, 10, bitCount)
	if err != nil {
		return newIntegerError(text, strconv.ErrRange, 0, ^uint64(0)>>(64-bitCount))
	}
	target.SetUint(number)
	return nil
}

func newIntegerError[T int64 | uint64](text string, cause error, minimum, maximum T) error {
	const message = "invalid integer %.32q: expected decimal digits without a separator or a unit"
	if errors.Is(cause, strconv.ErrRange) {
		return fmt.Errorf(message+", from %d to %d", text, minimum, maximum)
	}
	return fmt.Errorf(message, text)
}

func decodeFloat(text string, target reflect.Value) error {
	number, err := units.ParseNumber(text)
	target.SetFloat(number)
	return err
}

func decodeDuration(text string, target reflect.Value) error {
	duration, err := units.ParseDuration(text)
	target.SetInt(int64(duration))
	return err
}

// decodePairs adds KEY=VALUE[,KEY=VALUE...] to a map. The default mapper keeps the last value of a repeated key.
func decodePairs(text string, target reflect.Value) error {
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	pairs := target.Interface().(map[string]string)
	for pair := range strings.SplitSeq(text, ",") {
		key, value, found := strings.Cut(pair, "=")
		if !found {
			return fmt.Errorf("invalid item %.80q in %.80q: expected KEY=VALUE", pair, text)
		}
		key = strings.TrimSpace(key)
		if _, isRepeated := pairs[key]; isRepeated {
			return fmt.Errorf("key %.80q is repeated; give it once", key)
		}
		pairs[key] = strings.TrimSpace(value)
	}
	return nil
}

// settingList holds the values of --set KEY=VALUE[,KEY=VALUE...].
type settingList []string

// Decode implements kong.MapperValue. A comma that no KEY= follows, as in 1,5GiB, belongs to the value.
func (s *settingList) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("KEY=VALUE")
	if err != nil {
		return err
	}
	for i, item := range strings.Split(token.String(), ",") {
		key, _, hasKey := strings.Cut(item, "=")
		if !hasKey && i > 0 {
			(*s)[len(*s)-1] += "," + item
			continue
		}
		for _, earlier := range *s {
			earlierKey, _, _ := strings.Cut(earlier, "=")
			if strings.EqualFold(strings.TrimSpace(key), strings.TrimSpace(earlierKey)) {
				return fmt.Errorf("key %.80q is repeated; give it once", key)
			}
		}
		*s = append(*s, item)
	}
	return nil
}

// Validate is a hook of kong. It refuses the flags that kong would ignore: an earlier occurrence of a
// repeated flag, and an empty one, which usually comes from a shell variable that is not set.
func (*Commands) Validate(command *kong.Context) error {
	seen := map[*kong.Flag]bool{}
	for _, element := range command.Path {
		flag := element.Flag
		if flag == nil {
			continue
		}
		value := reflect.ValueOf(command.FlagValue(flag))
		if seen[flag] && value.Kind() != reflect.Slice && value.Kind() != reflect.Map {
			return fmt.Errorf("--%s is repeated; give it once", flag.Name)
		}
		seen[flag] = true
		// An empty flag overrides its environment variable, and a pointer tells empty from absent.
		hasLength := value.Kind() == reflect.String || value.Kind() == reflect.Slice
		isEmptyAllowed := (value.Kind() == reflect.String && len(flag.Envs) > 0) || flag.Tag.Has("allowempty")
		if hasLength && value.Len() == 0 && !isEmptyAllowed {
			return fmt.Errorf("--%s is empty; give it a value, or omit it", flag.Name)
		}
	}
	return nil
}
