// The product's packages come from the workspace that lib.sh makes.
module flood

go 1.26.0
