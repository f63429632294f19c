package simulation

import (
	"bytes"
	"testing"
)

// loadValue fills the new database with value in a bulk load.
func (s *scenario) loadValue(process operator, value byte) {
	const size = 8 * blockSize
	owner := s.requireOpen(process, survivorDatabaseName)
	load, err := owner.StageBulkLoad(s.ctx, bytes.NewReader(bytes.Repeat([]byte{value}, size)), size)
	s.requireSuccess("stage", err)
	s.requireSuccess("commit", load.Commit())
	s.requireSuccess("close", owner.Close(s.ctx))
}

// Both histories have the same epochs, LSNs and sizes.
func TestSurvivingCacheIsNotUsedForAnotherBulkLoad(t *testing.T) {
	readByte := map[string]func(s *scenario, survivor operator) func(expected byte){
		"reader": func(s *scenario, survivor operator) func(byte) {
			reader, err := survivor.volumes.OpenReader(s.ctx, survivorDatabaseName)
			s.requireSuccess("open a reader", err)
			return func(expected byte) {
				if s.requireFirstByte(reader, expected); expected == 'b' {
					s.requireSuccess("close the reader", reader.Close(s.ctx))
				}
			}
		},
		"new owner": func(s *scenario, survivor operator) func(byte) {
			return func(expected byte) {
				owner, actual := s.requireOpen(survivor, survivorDatabaseName), make([]byte, 1)
				_, err := owner.ReadAt(actual, 0)
				s.requireSuccess("read", err)
				s.requireEqual("first byte", string(actual), string(expected))
				s.requireSuccess("close", owner.Close(s.ctx))
			}
		},
	}
	for name, startReads := range readByte {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				survivor, other := s.startOperator(), s.startOperator()
				defer survivor.Close()
				defer other.Close()
				restoreServers := s.copyAllServers()
				s.loadValue(other, 'a')
				requireByte := startReads(s, survivor)
				requireByte('a')
				restoreServers()
				s.loadValue(other, 'b')
				requireByte('b')
			})
		})
	}
}
