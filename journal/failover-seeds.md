# Seeds with failovers
