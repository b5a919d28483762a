// The product's packages come from the workspace that run.sh makes.
module edgerig

go 1.26.0
