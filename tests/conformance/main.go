// Conformance is the black-box suite: it checks TallyDB's promises from outside. See README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tallydb/conformance/api"
	"tallydb/conformance/check"
	"tallydb/conformance/lab"
	"tallydb/conformance/scenario"
	"tallydb/conformance/surface"
)

const shownPerPromise = 12

func main() {
	var (
		binary   = flag.String("binary", "../../target/release/tallydb", "the program to check")
		duration = flag.Duration("duration", 30*time.Second, "how long each scenario goes on, once it has made each of its faults")
		seed     = flag.Int64("seed", time.Now().Unix(), "decides the faults and the requests, but not their timing")
	)
	names := []string{"interface"}
	runs := map[string]func(*lab.Lab) check.Violations{"interface": surface.Run}
	for _, s := range scenario.All {
		names = append(names, s.Name)
	}
	for _, s := range scenario.All {
		s := s
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed, *duration) }
	}
	names = append(names, "lying-clock")
	runs["lying-clock"] = func(cluster *lab.Lab) check.Violations { return scenario.LyingClock(cluster, *seed, *duration) }
	names = append(names, "composed-lying-clock")
	runs["composed-lying-clock"] = func(cluster *lab.Lab) check.Violations { return scenario.ComposedLyingClock(cluster, *seed, *duration) }
	names = append(names, "forged-tokens")
	runs["forged-tokens"] = func(cluster *lab.Lab) check.Violations { return scenario.ForgedTokens(cluster, *seed) }
	for _, s := range scenario.WithFeatures {
		s := s
		names = append(names, s.Name)
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed, *duration) }
	}
	for _, s := range scenario.WithComposition {
		s := s
		names = append(names, s.Name)
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed, *duration) }
	}
	for _, s := range scenario.WithIssuer {
		s := s
		names = append(names, s.Name)
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed, *duration) }
	}
	for _, s := range scenario.WithStock {
		s := s
		names = append(names, s.Name)
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed, *duration) }
	}
	for _, s := range scenario.WithStage {
		s := s
		names = append(names, s.Name)
		runs[s.Name] = func(cluster *lab.Lab) check.Violations { return s.Run(cluster, *seed) }
	}
	flag.StringVar(&api.ProtoDir, "proto", "../../proto", "where the .proto files are")
	chosen := flag.String("scenario", strings.Join(names, ","), "which to run")
	list := flag.Bool("list", false, "name the scenarios, and run none")
	flag.Parse()
	if *list {
		fmt.Println(strings.Join(names, "\n"))
		return
	}

	names = strings.Split(*chosen, ",")
	for _, name := range names {
		if runs[name] == nil {
			exit("there is no scenario %q", name)
		}
	}
	failed := 0
	for _, name := range names {
		fmt.Printf("%s, seed %d\n", name, *seed)
		if !inFreshLab(*binary, runs[name]) {
			failed++
		}
	}
	fmt.Printf("%d passed, %d failed\n", len(names)-failed, failed)
	if failed > 0 {
		os.Exit(1)
	}
}

// inFreshLab reports on one run, and keeps its directory only if it failed.
func inFreshLab(binary string, run func(*lab.Lab) check.Violations) bool {
	dir, err := os.MkdirTemp("", "tallydb-conformance-")
	if err != nil {
		exit("%v", err)
	}
	cluster := &lab.Lab{Binary: binary, Dir: dir}
	defer endOnInterrupt(cluster)()
	found := run(cluster)
	if err := cluster.Try("down"); err != nil {
		found.Add(check.Interface, "%v", err)
	}
	if len(found) == 0 {
		fmt.Println("  ok")
		os.RemoveAll(dir)
		return true
	}
	counts := map[check.Promise]int{}
	var all strings.Builder
	for _, violation := range found {
		fmt.Fprintf(&all, "%s: %.1500s\n", violation.Promise, violation.Detail)
		if counts[violation.Promise]++; counts[violation.Promise] <= shownPerPromise {
			fmt.Printf("  VIOLATION of %s: %.1500s\n", violation.Promise, violation.Detail)
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "violations.txt"), []byte(all.String()), 0o644); err != nil {
		fmt.Println("  the violations were not saved:", err)
	}
	fmt.Printf("  FAILED %v; the evidence is in %s\n", counts, dir)
	return false
}

// endOnInterrupt sees to it that no node outlives the checker, until the result is called.
func endOnInterrupt(cluster *lab.Lab) (cancel func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		if _, ok := <-signals; ok {
			if err := cluster.Try("down"); err != nil {
				exit("%v", err)
			}
			exit("interrupted; the lab is in %s", cluster.Dir)
		}
	}()
	return func() {
		signal.Stop(signals)
		close(signals)
	}
}

func exit(format string, args ...any) {
	fmt.Fprintf(os.Stderr, format+"\n", args...)
	os.Exit(2)
}
