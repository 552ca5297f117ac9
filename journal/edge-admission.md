# Admission at an edge
