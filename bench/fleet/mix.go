package main

import (
	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

const (
	// Every mediumRankPeriod-th database of a process is of medium size, beginning at wideRank.
	mediumRankPeriod = 10
	// wideRank is the database of each process that runs the 300-page transactions.
	wideRank = 1
)

// mix varies the sizes and workloads of the databases. Database i starts in process i % ProcessCount, and has rank i / ProcessCount there.
type mix struct {
	MediumRowCount, LargeRowCount, LargeProcessPeriod int
	WideRate                                          float64
}

func (m *mix) addFlags(flags *pflag.FlagSet) {
	flags.IntVar(&m.MediumRowCount, "medium-rows", 0, "rows of every tenth database (default --rows)")
	flags.IntVar(&m.LargeRowCount, "large-rows", 4_700_000, "rows of a large database; the default gives 1 GB")
	flags.IntVar(&m.LargeProcessPeriod, "large-every", 0, "the last database of every `N`th process is large (default none)")
	flags.Float64Var(&m.WideRate, "wide-rate", 0, "300-page transactions/s of one medium database in each process, also in a closed loop")
}

// getSeries returns seriesSmall, seriesLarge or seriesWide.
func (p *plan) getSeries(databaseIndex int) series {
	process, rank := databaseIndex%p.countProcesses(), databaseIndex/p.countProcesses()
	switch {
	case p.Mix.WideRate > 0 && rank == wideRank:
		return seriesWide
	case p.Mix.LargeProcessPeriod > 0 && process%p.Mix.LargeProcessPeriod == 0 && databaseIndex+p.countProcesses() >= p.countDatabases():
		return seriesLarge
	default:
		return seriesSmall
	}
}

// getTenantIndex returns the index of the database of --tenant, which has no load.
func (p *plan) getTenantIndex() int { return p.countDatabases() }

func (p *plan) getDatabaseOptions(databaseIndex int) bench.Options {
	options := p.Phases[0].Load
	switch kind := p.getSeries(databaseIndex); {
	case kind == seriesLarge || databaseIndex == p.getTenantIndex():
		options.RowCount = p.Mix.LargeRowCount
	case kind == seriesWide:
		options.RowCount, options.Workload, options.JobInterval = p.Mix.MediumRowCount, bench.WorkloadWide, 0
	case p.Mix.MediumRowCount > 0 && databaseIndex/p.countProcesses()%mediumRankPeriod == wideRank:
		options.RowCount = p.Mix.MediumRowCount
	}
	return options
}

// computeRates returns each database's transactions per second. Those without 300-page transactions add up to load.Rate for every database.
func (p *plan) computeRates(load *bench.Options) []float64 {
	rates, smallRate := load.ComputeRates(), 0.0
	for index, rate := range rates {
		if p.getSeries(index) != seriesWide {
			smallRate += rate
		}
	}
	for index := range rates {
		if p.getSeries(index) == seriesWide {
			rates[index] = p.Mix.WideRate
		} else if smallRate > 0 {
			rates[index] *= load.Rate * float64(len(rates)) / smallRate
		}
	}
	return rates
}
