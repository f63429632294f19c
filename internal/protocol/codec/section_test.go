package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// extensible has a section that a later version has extended by Extension and Nested.
type extensible struct {
	isExtended bool
	First      uint8
	Extension  sample
	Nested     uint8
	Last       string
}

func (e *extensible) CodeFields(c *Codec) {
	CodeSection(c, func() {
		CodeInteger(c, &e.First)
		if e.isExtended {
			e.Extension.CodeFields(c)
			CodeSection(c, func() { CodeInteger(c, &e.Nested) })
		}
	})
	CodeString(c, &e.Last)
}

func TestSectionIsCompatibleInBothDirections(t *testing.T) {
	original := extensible{First: 1, Last: "last"}
	extended := extensible{isExtended: true, First: 1, Extension: sample{Checksum: 2, Data: make([]byte, 200)}, Nested: 3, Last: "last"}
	require.Equal(t, "\x01\x01\x04last", string(AppendValue(nil, &original)))
	for _, testCase := range []struct{ encoded, expected extensible }{
		{extended, extended},
		{extended, original},
		{original, extensible{isExtended: true, First: 1, Last: "last"}},
	} {
		actual := extensible{isExtended: testCase.expected.isExtended}
		require.NoError(t, DecodeValue(AppendValue(nil, &testCase.encoded), &actual))
		require.Equal(t, testCase.expected, actual)
	}
}

func TestSectionRejectsTruncatedFields(t *testing.T) {
	createSection := func(content string) string { return string(rune(len(content))) + content }
	for name, data := range map[string]string{
		"section":             "\x05\x01",
		"field after section": createSection("\x01"),
		"varint":              createSection("\x01"+scalarEncoding[:2]) + "\x00",
		"fixed-size integer":  createSection("\x01"+scalarEncoding[:5]) + "\x00",
		"bytes":               createSection("\x01"+scalarEncoding+"\x02") + "\x00",
		"slice":               createSection("\x01"+sampleEncoding[:len(sampleEncoding)-1]) + "\x00",
	} {
		require.ErrorIs(t, DecodeValue([]byte(data), &extensible{isExtended: true}), ErrMalformed, name)
	}
}
