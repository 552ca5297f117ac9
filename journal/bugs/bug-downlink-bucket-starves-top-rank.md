# A downlink behind a large token bucket does not settle

- **Found by** an independent tester (a model), with the kernel's `tbf`. **Open, without an attempt; the cause is not traced.**
- **Symptom:** a downlink with two senders falls from 18 to 8 Mbps, behind a bucket of 100 kB and a queue of 800 ms. 25 to 35 s later, the top rank got 23 to 121 of 150
  frames in four runs, at times with all four streams of 3 Mbps granted. 1454b830 had 21 to 36, and a bucket of 8 kB gives 145 to 150.
- **Test:** `downlink_bucket_starves_top_rank`.
