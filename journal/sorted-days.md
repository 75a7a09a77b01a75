# Sorted days
