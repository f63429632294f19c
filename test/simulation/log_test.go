package simulation

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/test/simulation/simnet"
)

var (
	logFlag      = flag.Bool("log", false, "print the faults, the client operations and the log of every process")
	messagesFlag = flag.Bool("messages", false, "with -log or -seed, also print every message")
)

// logHandler prints the simulated time. Unlike slog.TextHandler it takes no
// mutex, which is a preemption point, so printing does not change the schedule.
type logHandler struct {
	host       string
	attributes []slog.Attr
}

func newLogger(host string) *slog.Logger { return slog.New(logHandler{host: host}) }

func (logHandler) Enabled(context.Context, slog.Level) bool { return *logFlag }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.host, slices.Concat(h.attributes, attributes)}
}

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	line := fmt.Sprintf("%s %-10s %s", formatTime(record.Time), h.host, record.Message)
	record.AddAttrs(h.attributes...)
	for attribute := range record.Attrs {
		line += " " + attribute.String()
	}
	_, err := fmt.Println(line)
	return err
}

func formatTime(instant time.Time) string { return instant.UTC().Format("04:05.0000") }

// printMessage is a simnet.Filter. It is always installed, since adding a filter takes a mutex.
func printMessage(message *simnet.Message) simnet.Action {
	if !*messagesFlag {
		return simnet.Deliver
	}
	request := formatValue(reflect.ValueOf(message.Request))
	if reply := message.Reply; reply == nil {
		fmt.Printf("%s %-10s -> %s %T%s\n", formatTime(time.Now()), message.Client, message.Server, message.Request, request)
	} else {
		fmt.Printf("%s %-10s => %s %T%.80s: %v %s %s\n", formatTime(time.Now()), message.Server, message.Client, message.Request, request,
			reply.Status, reply.Detail, formatValue(reflect.ValueOf(reply.Body)))
	}
	return simnet.Deliver
}

// formatValue is the %+v format without zero fields and payloads.
func formatValue(value reflect.Value) string {
	var parts []string
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Invalid:
		return ""
	case reflect.Struct:
		for field, content := range value.Fields() {
			if !content.IsZero() {
				parts = append(parts, field.Name+":"+formatValue(content))
			}
		}
	case reflect.Slice:
		if value.Type() == reflect.TypeFor[[]byte]() {
			return fmt.Sprintf("%d bytes", value.Len())
		}
		for _, element := range value.Seq2() {
			parts = append(parts, formatValue(element))
		}
	default:
		return fmt.Sprint(value)
	}
	return "{" + strings.Join(parts, " ") + "}"
}
