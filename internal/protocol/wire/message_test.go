package wire

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// fillValue sets every exported field below value to a random value other than
// zero, so that a field that CodeFields omits fails the round trip.
func fillValue(value reflect.Value, random *rand.Rand) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(strconv.Itoa(random.Int()))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), random)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() {
				fillValue(fieldValue, random)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 3, 3))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), random)
		}
	default:
		value.Set(reflect.ValueOf(random.Uint64() | 1).Convert(value.Type()))
	}
}

// createSampleMessages returns one message of every registered type.
func createSampleMessages() (messages []Message) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, createMessage := range messageConstructors {
		if createMessage == nil {
			continue
		}
		message := createMessage()
		fillValue(reflect.ValueOf(message).Elem(), random)
		messages = append(messages, message)
	}
	return messages
}

func TestEveryMessageSurvivesRoundTrip(t *testing.T) {
	for _, message := range createSampleMessages() {
		t.Run(reflect.TypeOf(message).Elem().Name(), func(t *testing.T) {
			expected := Reply{Status: StatusDenied, Detail: "detail", Clock: NodeTime{BootID: 1, Time: 2}, MapVersion: 3, Body: message}
			var actual Reply
			if err := codec.DecodeValue(codec.AppendValue(nil, &expected), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %+v with error %v, expected %+v", actual.Body, err, message)
			}
			encoded := codec.AppendValue(nil, &Request{Body: message})
			for size := range encoded {
				if err := codec.DecodeValue(encoded[:size], &Request{}); !errors.Is(err, codec.ErrMalformed) {
					t.Fatalf("decoding %d of %d bytes returned error %v, expected %v", size, len(encoded), err, codec.ErrMalformed)
				}
			}
		})
	}
}

// FuzzDecodeEnvelope checks that input is either rejected or decodes to a value that survives a round trip.
func FuzzDecodeEnvelope(f *testing.F) {
	for _, message := range createSampleMessages() {
		f.Add(codec.AppendValue(nil, &Request{Body: message}))
		f.Add(codec.AppendValue(nil, &Reply{Body: message}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, pair := range [][2]codec.Value{{&Request{}, &Request{}}, {&Reply{}, &Reply{}}} {
			expected, actual := pair[0], pair[1]
			if err := codec.DecodeValue(data, expected); errors.Is(err, codec.ErrMalformed) {
				continue
			}
			if err := codec.DecodeValue(codec.AppendValue(nil, expected), actual); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
			}
		}
	})
}
