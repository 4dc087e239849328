# FLK-1: a container test lost its image

## Found by

CI.

## How it showed

`container_ends::it_ends_with_its_command_and_has_one_stream_for_both_outputs` failed once: podman did not have the image that the test had just imported, and tried to pull it.

## Cause

The tests, and not the product. podman derives an imported image's id from the archive's contents and time. Several tests import the same Perl at once, so they could get one image, and of names added to it together some were lost.

## Fix

Each test's image holds a file with its own name, so no two share an image or a layer.

## Test

Six imports at once, 40 times: 8 of 240 names were missing with equal archives, and none with unequal ones. The first guess, that `rmi --force` of one name removes the others, was wrong.
