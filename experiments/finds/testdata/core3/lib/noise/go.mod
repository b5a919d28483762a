// The product's packages come from the workspace that lib.sh makes.
module noise

go 1.26.0
