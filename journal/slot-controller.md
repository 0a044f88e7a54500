# Sharing worker slots by feedback
