package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	// A connection has up to maxDelayedReadCount reads of delayedReadSize bytes in flight, which is 6 GB/s at a delay of 10 ms.
	delayedReadSize     = 64 << 10
	maxDelayedReadCount = 1024
	maxRoundTrip        = time.Second
)

// delayClientTraffic makes the clients of c reach each node through a proxy that adds roundTrip, until ctx ends. It does nothing for 0.
// Unlike a queueing discipline, that needs no privileges, and leaves the traffic among the servers alone.
func (c *cluster) delayClientTraffic(ctx context.Context, nodeIndexes []int, roundTrip time.Duration) error {
	if roundTrip == 0 {
		return nil
	}
	overrides := map[string]string{}
	for _, index := range nodeIndexes {
		node, err := config.Load[config.Node](c.getNodePath(index, ".json"))
		if err != nil {
			return err
		}
		if overrides[node.Address], err = startDelayProxy(ctx, node.Address, roundTrip); err != nil {
			return fmt.Errorf("start the proxy of %s %d: %w", transport.RoleNode, index, err)
		}
	}
	return setConfigField(c.getClientConfigPath(), "address_overrides", overrides)
}

// startDelayProxy returns a loopback address whose connections reach targetAddress. The requests get the whole delay, and the replies none.
func startDelayProxy(ctx context.Context, targetAddress string, delay time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client, targetAddress, delay)
		}
	}()
	return listener.Addr().String(), nil
}

// forwardConnection closes both connections when either fails, which is all that the client needs to know.
func forwardConnection(client net.Conn, targetAddress string, delay time.Duration) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	go func() {
		_ = copyWithDelay(server, client, delay)
		_ = server.Close()
	}()
	_, _ = io.Copy(client, server)
}

// copyWithDelay writes each byte of source to target, delay after it has read it. The caller must close source after an error.
func copyWithDelay(target io.Writer, source io.Reader, delay time.Duration) error {
	type delayedRead struct {
		data     []byte
		deadline time.Time
	}
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	reads, stopped := make(chan delayedRead, maxDelayedReadCount), make(chan struct{})
	defer close(stopped)
	go func() {
		defer close(reads)
		buffer := make([]byte, delayedReadSize)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			select {
			case reads <- delayedRead{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}:
			case <-stopped:
				return
			}
		}
	}()
	for read := range reads {
		if err = timer.sleepUntil(read.deadline); err == nil {
			_, err = target.Write(read.data)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, timer.file.Close())
}

// preciseTimer is a timerfd. An idle Go runtime would round the timeout of time.Sleep up to a millisecond.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, fmt.Errorf("create a timerfd: %w", err)
	}
	return preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t preciseTimer) sleepUntil(deadline time.Time) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil); err != nil {
		return err
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}
