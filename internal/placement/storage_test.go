package placement

import "testing"

func FuzzApplyEncodedUpdate(f *testing.F) {
	base := newModel(f, 3, 0, 2).current
	seed := base.Reissue(base.Version + 1).EncodeUpdate(base.Version)
	f.Add(seed[:len(seed)-checksumSize])
	f.Fuzz(func(t *testing.T, content []byte) {
		data := appendChecksum(content)
		if next, err := base.ApplyEncodedUpdate(data); err == nil && len(next.Groups) != int(next.Layout.GroupCount) {
			t.Fatalf("accepted a map with %d groups and layout %+v", len(next.Groups), next.Layout)
		}
		data[0]++
		if _, err := base.ApplyEncodedUpdate(data); err == nil {
			t.Fatal("accepted a damaged update")
		}
	})
}
