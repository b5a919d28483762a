module fernmoor.example/reweave/experiments/feedpack

go 1.26.0

require github.com/klauspost/compress v1.20.5
