// Package adoption tests what a new user and an operator do: installing, moving
// databases in and out, limiting clients, restarting, and upgrading.
//
// testdata holds one data directory for each release, which every later release
// must open. To add one, or to replace that of an unreleased version:
//
//	go test ./test/adoption -run TestWriteFixture -fixture 0.1.0
package adoption
