package recorder

import (
	"encoding/json"
	"testing"

	"github.com/pumice-fleetworks/picket/test/fault/history"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func TestReadErrorExcusesOnlyTheIntegrityCheck(t *testing.T) {
	const (
		heading   = "*** in database main ***\n"
		readError = "Page 7: unable to get the page. error code=266\n"
	)
	for _, test := range []struct {
		kind         history.Kind
		damage       string
		expectedCode int
		isViolation  bool
	}{
		{history.Read, heading + readError + "Page 8 is never used", history.CodeOK, false},
		{history.Audit, heading + readError, sqlclient.CodeIOError, false},
		{history.Read, "missing or invalid rows" + heading + readError, history.CodeOK, true},
		{history.Read, heading + "Rowid 184 out of order\n" + readError, history.CodeOK, true},
		{history.Read, heading + "Page 7: unable to get the page. error code=11", history.CodeOK, true},
	} {
		output, err := json.Marshal(map[string]any{"digest": 5, "damage": test.damage})
		if err != nil {
			t.Fatal(err)
		}
		event := &history.Event{Kind: test.kind}
		decodeReadOutput(string(output), event)
		if event.Code != test.expectedCode || (event.Damage != "") != test.isViolation || event.Digest != 5 {
			t.Errorf("output %s gave %v, expected code %d, digest 5 and isViolation=%t", output, event, test.expectedCode, test.isViolation)
		}
	}
}
