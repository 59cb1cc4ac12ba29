# Plots the output of `ordex bench peak --curve latency-against-load.csv`. Run gnuplot on it in this directory.
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "latency-against-load.svg"
set datafile separator ","
set xlabel "Offered reads per second, peak mix"
set ylabel "Latency of newest, ms"
set logscale y
set xrange [0:*]
set key outside right
set grid
select_rows(server) = sprintf("< grep ',%s,' latency-against-load.csv", server)
plot select_rows("Ordex") using 3:7 with linespoints linecolor "#1f77b4" pointtype 7 title "Ordex p99", \
     select_rows("Ordex") using 3:6 with lines linecolor "#1f77b4" dashtype 2 title "Ordex p50", \
     select_rows("PostgreSQL") using 3:7 with linespoints linecolor "#d95f02" pointtype 5 title "PostgreSQL p99", \
     select_rows("PostgreSQL") using 3:6 with lines linecolor "#d95f02" dashtype 2 title "PostgreSQL p50", \
     20 linecolor "gray" title "p99 limit"
