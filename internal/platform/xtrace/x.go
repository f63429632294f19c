package xtrace

import (
	"fmt"
	"os"
	"sort"
	"sync"
	"sync/atomic"
	"time"
	_ "unsafe"
)

//go:linkname Now runtime.nanotime
func Now() int64

type h struct{ b [4000]atomic.Int32 }

var m sync.Map

func Add(name string, ns int64) {
	if V.Trace == 0 {
		return
	}
	v, ok := m.Load(name)
	if !ok {
		v, _ = m.LoadOrStore(name, new(h))
	}
	v.(*h).b[min(max(ns/1000, 0), 3999)].Add(1)
}
func Since(name string, t int64) int64 { n := Now(); Add(name, n-t); return n }
func init() {
	go func() {
		for {
			time.Sleep(200 * time.Millisecond)
			if V.Trace == 1 {
				continue
			}
			var l []string
			m.Range(func(k, v any) bool {
				var b [4000]int
				n, s := 0, 0
				for i := range b {
					b[i] = int(v.(*h).b[i].Swap(0))
					n += b[i]
					s += i * b[i]
				}
				if n < 100 {
					return true
				}
				q := func(f float64) int {
					c := 0
					for i := range b {
						c += b[i]
						if float64(c) >= f*float64(n) {
							return i
						}
					}
					return 0
				}
				l = append(l, fmt.Sprintf("%.2s:%d/%d ", k, q(.5), s/n))
				return true
			})
			if len(l) == 0 {
				continue
			}
			sort.Strings(l)
			f, _ := os.OpenFile(os.Getenv("VARIANT_PATH")+".trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
			for _, x := range l {
				f.WriteString(x)
			}
			f.WriteString("\n")
			f.Close()
		}
	}()
}
