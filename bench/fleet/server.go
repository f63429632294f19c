package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"
)

// stopTimeout is the time after which a server that ignores its signal is killed.
const stopTimeout = 10 * time.Second

// server is a node or a monitor.
type server struct {
	name, path string
	arguments  []string
	// command is nil while the server is meant to be down.
	command *exec.Cmd
	exited  chan struct{}
}

func (s *server) startProcess(ctx context.Context) error {
	command, exited := newChildCommand(ctx, s.path, s.arguments...), make(chan struct{})
	if err := command.Start(); err != nil {
		return err
	}
	s.command, s.exited = command, exited
	go func() {
		_ = command.Wait() // checkProcess reports the state.
		close(exited)
	}()
	return nil
}

func (s *server) sendSignal(signal os.Signal) {
	if s.command != nil {
		_ = s.command.Process.Signal(signal) // checkProcess reports a process that has exited.
	}
}

// stopProcess sends signal and waits for the exit.
func (s *server) stopProcess(signal os.Signal) {
	if s.command == nil {
		return
	}
	process := s.command.Process
	defer time.AfterFunc(stopTimeout, func() { _ = process.Kill() }).Stop()
	s.sendSignal(signal)
	<-s.exited
	s.command = nil
}

// checkProcess returns an error if the process has exited without stopProcess.
func (s *server) checkProcess() error {
	select {
	case <-s.exited:
		if s.command != nil {
			return fmt.Errorf("it has ended by itself: %v", s.command.ProcessState)
		}
	default:
	}
	return nil
}
