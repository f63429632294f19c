package volume

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two clones of one process have the same open transaction, and differ only in the nonces that they get from then on.
func TestEqualCommitsOfClonesHaveDifferentPayloads(t *testing.T) {
	writeBytes := func(t *testing.T, v *Volume, content []byte) *Transaction {
		transaction := v.Begin()
		_, err := transaction.WriteAt(content, 0)
		require.NoError(t, err)
		return transaction
	}
	for name, beginTransaction := range map[string]func(*testing.T, *modelCluster, *Volume, []byte) *Transaction{
		"streamed": func(t *testing.T, _ *modelCluster, v *Volume, content []byte) *Transaction {
			content[0]++
			return writeBytes(t, v, content[:blockSize])
		},
		"buffered": func(t *testing.T, _ *modelCluster, v *Volume, content []byte) *Transaction {
			content[0]++
			return writeBytes(t, v, content[:1])
		},
		"early chunks": func(t *testing.T, cluster *modelCluster, v *Volume, content []byte) *Transaction {
			copy(content, generateBytes(2, len(content)))
			transaction, _ := beginLargeTransaction(t, cluster, v, content)
			return transaction
		},
	} {
		commitWithNonce := func(nonceCount uint64) (payload []byte) {
			runWithVolume(t, getPreuploadLimits(), func(t *testing.T, cluster *modelCluster, v *Volume) {
				content := generateBytes(1, largeTransactionSize)
				commitBytes(t, v, content, 0)
				commitBytes(t, v, content[:blockSize], 0)
				transaction := beginTransaction(t, cluster, v, content)
				cluster.update(func() { cluster.nonceCount = nonceCount })
				require.NoError(t, transaction.Commit())
				cluster.update(func() { payload = bytes.Clone(cluster.records[len(cluster.records)-1].Payload) })
				checkContent(t, takeOverVolume(t, cluster), content)
			})
			return payload
		}
		require.True(t, bytes.Equal(commitWithNonce(100), commitWithNonce(100)), "%s: the payloads differ with one nonce", name)
		require.False(t, bytes.Equal(commitWithNonce(100), commitWithNonce(200)), "%s: the payloads are equal with different nonces", name)
	}
}

// With a nonce of 256, the mark covers byte 0, which makes the logged delta whole although the commit's own is not.
func TestMarkThatCompletesABlockKeepsItsFirstByte(t *testing.T) {
	runWithVolume(t, Limits{}, func(t *testing.T, cluster *modelCluster, v *Volume) {
		content := bytes.Repeat([]byte{0xff}, blockSize)
		commitBytes(t, v, content, 0)
		for index := 1; index < len(content); index++ {
			content[index] = byte(1 + index%200)
		}
		cluster.update(func() { cluster.nonceCount = 255 })
		commitBytes(t, v, content, 0)
		checkContent(t, v, content)
		checkContent(t, takeOverVolume(t, cluster), content)
	})
}
