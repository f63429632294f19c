package main

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

const (
	logSize   = 16 << 20
	blockSize = 4096
)

// logHandler writes as many bytes as it received, with group commit, to a circular file.
type logHandler struct {
	file *os.File
	// block is the aligned source of every write.
	block []byte

	mutex      sync.Mutex
	offset     int
	size       int
	responders []transport.Responder
}

func (h *logHandler) HandleRequest(_ *transport.Peer, request wire.Message, responder transport.Responder) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.size += copy(h.block[h.size:], request.(*wire.Append).Records[0].Record.Payload)
	h.responders = append(h.responders, responder)
}

func (h *logHandler) FinishBatch(transport.TrafficClass) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	alignedSize := (h.size + blockSize - 1) / blockSize * blockSize
	if h.offset+alignedSize > logSize {
		h.offset = 0
	}
	h.offset += requireValue(h.file.WriteAt(h.block[:alignedSize], int64(h.offset)))
	var reply wire.Reply
	for _, responder := range h.responders {
		responder.QueueReply(&reply)
	}
	for _, responder := range h.responders {
		responder.FlushReplies()
	}
	h.size, h.responders = 0, h.responders[:0]
}

// runServer prints its address and serves until its standard input closes.
func runServer(o options) {
	path := filepath.Join(o.directory, strconv.Itoa(os.Getpid()))
	handler := &logHandler{
		file:  requireValue(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600)),
		block: requireValue(unix.Mmap(-1, 0, logSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)),
	}
	requireValue(handler.file.Write(handler.block))
	server := transport.NewServer(requireValue(getCredentials(o.directory).LoadTLS()), handler, nil)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	exitOnError(json.NewEncoder(os.Stdout).Encode(listener.Addr().String()))
	go func() { exitOnError(server.Serve(listener)) }()
	requireValue(io.Copy(io.Discard, os.Stdin))
}
