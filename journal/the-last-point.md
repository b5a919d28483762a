# The last point of version 3
