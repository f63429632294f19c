package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidateRejectsZoneWithSpace(t *testing.T) {
	const zone, timeout = "east ", Duration(time.Minute)
	addresses := []string{"127.0.0.1:7500"}
	for name, validator := range map[string]Validator{
		"node":   &Node{ID: 1, DataDirectory: "data", Monitors: addresses, Zone: zone},
		"client": &Client{Monitors: addresses, Zone: zone},
		"monitor": &Monitor{
			Name: "monitor-0", DataDirectory: "data", Monitors: []MonitorPeer{{Name: "monitor-0", Zone: zone}},
			FailureTimeouts: FailureTimeouts{DownTimeout: timeout, PromoteTimeout: timeout, LostTimeout: timeout},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorContains(t, validator.Validate(), `zone is "east ", expected letters`)
		})
	}
}
