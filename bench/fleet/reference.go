package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

// referenceExitSeconds is the time after the end of its phase at which a reference program is killed.
const referenceExitSeconds = 5

// referenceInput is the standard input of --reference-program, as JSON. Every machine runs the program, which stands for another
// storage system. At the end it writes its transactions to standard output as bench.Sample values, in the machine's byte order, and exits.
type referenceInput struct {
	PhaseIndex int `json:"phase"`
	// MachineIndex is below the length of Hosts on a storage machine.
	MachineIndex   int      `json:"machine"`
	Hosts          []string `json:"hosts"`
	Directory      string   `json:"directory"`
	EndUnixSeconds int64    `json:"end"`
	// Rates has the transactions per second of each writer of this machine, or 0 for a closed loop.
	Rates []float64 `json:"rates"`
}

func (m *machine) runReference(ctx context.Context, phaseIndex int) error {
	current := &m.plan.Phases[phaseIndex]
	input := referenceInput{PhaseIndex: phaseIndex, MachineIndex: m.index, Directory: string(m.cluster.directory), EndUnixSeconds: m.plan.getTime(current.getEnd()).Unix()}
	for _, host := range m.hosts {
		input.Hosts = append(input.Hosts, host.name)
	}
	rates := m.plan.computeRates(&current.Load)
	for index, owner := range m.plan.listOwners(phaseIndex) {
		if owner == m.getProcess() && m.plan.getSeries(index) != seriesWide {
			input.Rates = append(input.Rates, rates[index])
		}
	}
	encoded, err := json.Marshal(input)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, m.plan.getTime(current.getEnd()+referenceExitSeconds))
	defer cancel()
	command := newChildCommand(ctx, m.flags.referencePath)
	command.Stdin, command.Stdout = bytes.NewReader(encoded), nil
	output, err := command.Output()
	if err != nil {
		return err
	}
	samples := make([]bench.Sample, len(output)/binary.Size(bench.Sample{}))
	_, err = binary.Decode(output, binary.NativeEndian, samples)
	m.updateRecord(func(record *machineRecord) {
		for _, sample := range samples {
			record.addSample(seriesReference, sample)
		}
	})
	return err
}
