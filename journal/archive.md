# The archive
