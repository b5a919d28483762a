// The product's packages come from the workspace that lib.sh makes.
module delay

go 1.26.0
