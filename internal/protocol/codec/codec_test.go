package codec

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

type sample struct {
	Small    uint8
	Signed   int64
	Checksum uint64
	IsSet    bool
	Data     []byte
	Names    []string
}

func (s *sample) CodeFields(c *Codec) {
	CodeInteger(c, &s.Small)
	CodeInteger(c, &s.Signed)
	CodeFixed64(c, &s.Checksum)
	CodeBool(c, &s.IsSet)
	CodeBytes(c, &s.Data)
	CodeSlice(c, &s.Names, CodeString)
}

const (
	// scalarEncoding is that of the fields before Data.
	scalarEncoding = "\x07" + "\xac\x02" + "\x01\x02\x00\x00\x00\x00\x00\x00" + "\x01"
	sampleEncoding = scalarEncoding + "\x02hi" + "\x02\x01a\x00"
)

func TestEncodingIsStable(t *testing.T) {
	expected := sample{Small: 7, Signed: 300, Checksum: 0x0201, IsSet: true, Data: []byte("hi"), Names: []string{"a", ""}}
	if actual := AppendValue([]byte("prefix"), &expected); !bytes.Equal(actual, []byte("prefix"+sampleEncoding)) {
		t.Errorf("AppendValue = %q, expected %q", actual, "prefix"+sampleEncoding)
	}
	var actual sample
	if err := DecodeValue([]byte(sampleEncoding), &actual); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("DecodeValue = %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestDecodeValueRejectsMalformedInput(t *testing.T) {
	const maxVarint = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"
	for name, data := range map[string]string{
		"empty":                "",
		"truncated":            sampleEncoding[:len(sampleEncoding)-1],
		"trailing byte":        sampleEncoding + "\x00",
		"integer out of range": "\x80\x02" + sampleEncoding[1:],
		"varint overflow":      "\xff" + maxVarint,
		"huge byte count":      scalarEncoding + maxVarint + "\x00",
		"huge element count":   scalarEncoding + "\x00" + maxVarint + "\x00",
	} {
		if err := DecodeValue([]byte(data), &sample{}); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error %v, expected %v", name, err, ErrMalformed)
		}
	}
}

func FuzzDecodeValue(f *testing.F) {
	f.Add([]byte(sampleEncoding))
	f.Add(AppendValue(nil, &sample{Signed: -1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual sample
		if errors.Is(DecodeValue(data, &expected), ErrMalformed) {
			return
		}
		encoded := AppendValue(nil, &expected)
		if err := DecodeValue(encoded, &actual); err != nil || len(encoded) > len(data) || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%q was encoded again as %q and decoded to %+v with error %v, expected %+v", data, encoded, actual, err, expected)
		}
	})
}

func TestDecodeCopyDoesNotAliasInput(t *testing.T) {
	expected := sample{Data: []byte("data")}
	data := AppendValue(nil, &expected)
	var actual sample
	err := DecodeCopy(data, &actual)
	clear(data)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("DecodeCopy = %+v, %v, expected %+v", actual, err, expected)
	}
}
