# YC1: A backup is labelled with its client's data format

Status: fixed

**Found by** upgrading a real cluster of 0.3.0.

**How it showed.** The new command backed up a cluster of 0.3.0, and 0.3.0 then refused the file as one of format 4. A backup that was taken just before an
upgrade was therefore no way back. The old command's backup of an upgraded cluster claimed format 3. The new release restored both whole.

**Cause.** The client writes its own format's number in the file, and the backup's protocol was not raised with the format.

**Fix.** That protocol's number is the data format's, so a client of another format is refused, as it is for every other command but `cluster status`.

**Test.** `a_client_backs_up_only_a_cluster_of_the_format_that_it_writes_in_the_file`.
